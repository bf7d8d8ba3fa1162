#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/async.h"
#include "net/listener.h"
#include "server/service.h"

namespace varve::resp {

// Takes new connections, up to the limit, and counts them in the service. It belongs to the loop
// that creates it.
class Acceptor {
 public:
  // The socket's first bytes came no earlier than about `since`.
  using Handler = std::function<void(Descriptor socket, Instant since)>;

  Acceptor(Service& service, std::unique_ptr<Listener> listener, Handler handler);
  ~Acceptor();

 private:
  class Refusal;

  void OnSocket(Descriptor socket);
  Task<> Watch();

  Service& service_;
  std::unique_ptr<Listener> listener_;
  Handler handler_;
  std::list<Refusal> refusals_;  // Oldest first.
  TaskScope tasks_;
};

}  // namespace varve::resp
