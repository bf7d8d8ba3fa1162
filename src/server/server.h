#pragma once

#include <memory>
#include <vector>

#include "base/task.h"
#include "cache/cache.h"
#include "cluster/node.h"
#include "net/listener.h"
#include "server/service.h"

namespace varve {

namespace resp {
class Acceptor;
class Worker;
}  // namespace resp

// Serves Redis's protocol for one node. Each connection lives on one of the serving loops.
class Server {
 public:
  // Starts to accept at once. The node has started. It, the cache and the running loops outlive
  // the server. Any thread may call this.
  Server(Node& node, const Cache& cache, const std::vector<EventLoop*>& loops,
         std::unique_ptr<Listener> listener, ServerOptions options);
  // Only after Stop.
  ~Server();

  // On any executor. Stops accepting, answers what each connection has already sent, and closes it.
  // Ends when none is left, or after `patience`.
  Task<> Drain(Duration patience);
  // On any executor. Closes every connection, and destroys the sessions and gateways.
  Task<> Stop();

  // What INFO reports. Any executor may call this.
  std::vector<InfoField> Info() const { return service_.Info(); }
  const RequestStats& stats() const { return service_.stats; }

 private:
  void Assign(Descriptor socket, Instant since);

  resp::Service service_;
  const std::vector<EventLoop*> loops_;
  // Each is touched only on its own loop. The acceptor's is the first.
  std::vector<std::unique_ptr<resp::Worker>> workers_;
  std::unique_ptr<resp::Acceptor> acceptor_;
  std::unique_ptr<TaskScope> marking_;  // Of the recent load, on the first loop.
  size_t assigned_ = 0;
};

}  // namespace varve
