#include "server/acceptor.h"

#include <sys/socket.h>

#include "base/counter.h"

namespace varve::resp {
namespace {

constexpr Duration kWatchInterval = 250ms;

Counter accepted_connections("accepted_connections", "Client connections accepted");
Counter refused_connections("refused_connections", "Client connections refused at the limit");

}  // namespace

Acceptor::Acceptor(Service& service, std::unique_ptr<Listener> listener, Handler handler)
    : service_(service), listener_(std::move(listener)), handler_(std::move(handler)) {
  tasks_.Spawn(Watch());
  listener_->Start([this](Descriptor socket) { OnSocket(std::move(socket)); });
}

void Acceptor::NoteIfClear() {
  const Instant now = Now();
  if (!listener_->HasBacklog()) clear_at_ = now;
}

Task<> Acceptor::Watch() {
  for (;; co_await Sleep(kWatchInterval)) NoteIfClear();
}

void Acceptor::OnSocket(Descriptor socket) {
  const Instant since = clear_at_;
  NoteIfClear();
  if (service_.connections < service_.options.max_connections) {
    accepted_connections.Add();
    ++service_.connections;
    handler_(std::move(socket), since);
    return;
  }
  refused_connections.Add();
  constexpr std::string_view kRefusal = "-ERR max number of clients reached\r\n";
  if (!service_.options.tls) send(socket.number(), kRefusal.data(), kRefusal.size(), MSG_NOSIGNAL);
}

}  // namespace varve::resp
