#include "net/listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/limits.h"
#include "net/tcp_state.h"

namespace varve {
namespace {

// A storm of connections must leave the loop time for those that it already has.
constexpr int kAcceptsPerTurn = 32;
constexpr int kBacklog = 16'384;
// A handshake that was cut short is forgotten after 7 s. By default a request that its client gave
// up a minute ago could still complete it.
constexpr int kHandshakeRetries = 2;

Error CannotListen(const Address& address) {
  // A machine that is booting may not have the address yet.
  const ErrorCode code = errno == EADDRNOTAVAIL ? ErrorCode::kUnavailable : ErrorCode::kInvalid;
  const std::string cause = SystemMessage();
  return MakeError(code, "cannot listen on {}: {}", address.ToString(), cause);
}

Status ListenOn(const Descriptor& port, const Address& address) {
  if (listen(port.number(), kBacklog) != 0) return CannotListen(address);
  return kOk;
}

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Open(const Address& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, Bind(address));
  RETURN_IF_ERROR(ListenOn(listener->socket_, listener->address()));
  return listener;
}

Result<std::unique_ptr<Listener>> Listener::Bind(const Address& address) {
  ASSIGN_OR_RETURN(Endpoint endpoint, Resolve(address));
  Descriptor port(
      socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Connections inherit this, so the kernel probes them while they wait to be accepted. If it did
  // not, a long wait would look as if the other machine had been silent.
  if (port.valid()) ResetWhenSilent(port.number(), kLongSilence);
  const int on = 1;
  if (!port.valid() || setsockopt(port.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on)) != 0 ||
      setsockopt(port.number(), IPPROTO_TCP, TCP_SYNCNT, &kHandshakeRetries, sizeof(int)) != 0 ||
      bind(port.number(), endpoint.raw(), endpoint.size) != 0 ||
      getsockname(port.number(), endpoint.raw(), &endpoint.size) != 0) {
    return CannotListen(address);
  }
  return std::make_unique<Listener>(std::move(port), endpoint);
}

Status Listener::Listen() {
  clear_at_ = Now();  // The process may be paused before it gets to Start.
  return ListenOn(socket_, address());
}

void Listener::Start(Handler handler) {
  handler_ = std::move(handler);
  if (clear_at_.load() == kLongAgo) clear_at_ = Now();
  Attach(std::move(socket_), EPOLLIN);
}

void Listener::NoteIfClear() {
  const Instant now = Now();
  if (!descriptor().Readable()) clear_at_ = now;
}

void Listener::OnReady(uint32_t /*events*/) {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    arrived_after_ = clear_at_;  // Once it is accepted, another thread may find the port clear.
    Descriptor socket(
        accept4(descriptor().number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.valid()) {
      if (errno != EAGAIN && errno != ECONNABORTED) tasks_.Spawn(Rest());
      return;
    }
    handler_(std::move(socket));
  }
}

// With no descriptor to spare the port stays ready, and the loop would spin.
Task<> Listener::Rest() {
  const std::string cause = SystemMessage();
  spdlog::warn("cannot accept a connection on {}: {}", address().ToString(), cause);
  Await(0);
  co_await Sleep(250ms);
  Await(EPOLLIN);
}

}  // namespace varve
