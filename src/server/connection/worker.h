#pragma once

#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "net/descriptor.h"
#include "net/event_loop.h"
#include "server/commands/read_pool.h"
#include "server/connection/backlog_queue.h"
#include "server/connection/handshake_line.h"
#include "server/connection/pause_watch.h"
#include "server/service.h"
#include "session/gateway.h"

namespace varve::resp {

class Connection;

// One serving thread's connections. Create, use and destroy it on that thread.
class Worker {
 public:
  explicit Worker(Service& service);
  ~Worker();

  // Takes a socket that the service has counted. Its first bytes came no earlier than `since`.
  void Adopt(Descriptor socket, Instant since);
  // Drains every connection, and sets `done` when none is left, or at `deadline`. Every write that
  // has started is answered by then.
  void Drain(Instant deadline, Promise<Done> done);

  // For its connections.
  Service& service() const { return service_; }
  Gateway& gateway() { return gateway_; }
  ReadPool& read_pool() { return read_pool_; }
  PauseWatch& pauses() { return pauses_; }
  BacklogQueue& backlog() { return backlog_; }
  void Destroy(Connection& connection);

 private:
  void Open(Descriptor socket, Instant since);
  void OnPause(Duration length, bool is_long);
  Task<> EndDrain(Instant answer_by);
  Task<> Patrol();
  void InspectAll();
  Task<> WatchMemory();
  void Visit(const ClientList::Visitor& closes);
  void Shed();
  void Evict(Connection& connection, std::string_view reason);

  Service& service_;
  EventLoop scans_;
  Gateway gateway_;
  ReadPool read_pool_;
  PauseWatch pauses_;
  BacklogQueue backlog_;
  HandshakeLine handshakes_;
  absl::flat_hash_map<Connection*, std::unique_ptr<Connection>> connections_;
  std::optional<Promise<Done>> drained_;
  Instant last_warning_ = kLongAgo;
  const std::shared_ptr<ClientList::Tour> tour_ =
      std::make_shared<ClientList::Tour>(std::bind_front(&Worker::Visit, this));
  TaskScope tasks_;
};

}  // namespace varve::resp
