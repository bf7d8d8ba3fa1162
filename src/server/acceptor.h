#pragma once

#include <functional>
#include <memory>

#include "net/listener.h"
#include "server/pause_watch.h"
#include "server/service.h"

namespace varve::resp {

// Takes new connections, up to the limit, and counts them in the service. It belongs to the loop
// that creates it.
class Acceptor {
 public:
  // The socket's first bytes came no earlier than about `since`.
  using Handler = std::function<void(Descriptor socket, Instant since)>;

  Acceptor(Service& service, std::unique_ptr<Listener> listener, Handler handler);

 private:
  void OnSocket(Descriptor socket);

  Service& service_;
  std::unique_ptr<Listener> listener_;
  Handler handler_;
  bool stale_backlog_ = false;  // It has not been empty since a long pause.
  PauseWatch pauses_;
};

}  // namespace varve::resp
