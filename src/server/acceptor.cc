#include "server/acceptor.h"

#include <sys/socket.h>

#include "base/counter.h"

namespace varve::resp {
namespace {

Counter accepted_connections("accepted_connections", "Client connections accepted");
Counter refused_connections("refused_connections", "Client connections refused at the limit");

}  // namespace

Acceptor::Acceptor(Service& service, std::unique_ptr<Listener> listener, Handler handler)
    : service_(service),
      listener_(std::move(listener)),
      handler_(std::move(handler)),
      pauses_(service.node.freezes(), [this] { stale_backlog_ = listener_->HasBacklog(); }) {
  listener_->Start([this](Descriptor socket) { OnSocket(std::move(socket)); });
}

void Acceptor::OnSocket(Descriptor socket) {
  const Instant now = Now();
  const bool stale = pauses_.Check() || stale_backlog_;
  stale_backlog_ = stale && listener_->HasBacklog();
  if (service_.connections < service_.options.max_connections) {
    accepted_connections.Add();
    ++service_.connections;
    handler_(std::move(socket), stale ? kLongAgo : now);
    return;
  }
  refused_connections.Add();
  constexpr std::string_view kRefusal = "-ERR max number of clients reached\r\n";
  if (!service_.options.tls) send(socket.number(), kRefusal.data(), kRefusal.size(), MSG_NOSIGNAL);
}

}  // namespace varve::resp
