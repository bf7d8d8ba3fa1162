#include "server/connection/acceptor.h"

#include "base/counter.h"
#include "net/resources.h"
#include "net/stream.h"

namespace varve::resp {
namespace {

constexpr Duration kWatchInterval = 250ms;
// Each holds a descriptor beyond the limit on connections.
constexpr size_t kMostRefusals = 32;
constexpr Duration kRefusalTime = 5s;

Counter accepted_connections("accepted_connections", "Client connections accepted");
Counter refused_connections("refused_connections", "Client connections refused at the limit");

}  // namespace

// Tells a client that there is no room for it, which over TLS takes a handshake first.
class Acceptor::Refusal final : private Stream::Handler {
 public:
  Refusal(Descriptor socket, const TlsContextPtr& tls)
      : stream_(std::in_place, static_cast<Stream::Handler&>(*this), std::move(socket), tls) {
    stream_->Write(std::string_view("-ERR max number of clients reached\r\n"));
    stream_->EndOutput();
  }

  bool over() const { return !stream_ || Now() >= deadline_; }

 private:
  void OnData(std::string_view /*bytes*/) override {}
  void OnClose(const Error& /*reason*/) override { stream_.reset(); }

  std::optional<Stream> stream_;
  Instant deadline_ = Now() + kRefusalTime;
};

Acceptor::Acceptor(Service& service, std::unique_ptr<Listener> listener, Handler handler)
    : service_(service), listener_(std::move(listener)), handler_(std::move(handler)) {
  listener_->Start([this](Descriptor socket) { OnSocket(std::move(socket)); });
  tasks_.Spawn(Watch());
  // Until the port is next found clear, even a new connection may be from before the freeze.
  service_.node.freezes().OnLongFreeze([this] { listener_->NoteIfClear(); });
}

Acceptor::~Acceptor() { service_.node.freezes().OnLongFreeze(nullptr); }

Task<> Acceptor::Watch() {
  for (;; co_await Sleep(kWatchInterval)) {
    listener_->NoteIfClear();
    refusals_.remove_if(std::mem_fn(&Refusal::over));
  }
}

void Acceptor::OnSocket(Descriptor socket) {
  listener_->NoteIfClear();
  if (service_.connections < service_.options.max_connections) {
    accepted_connections.Add();
    ++service_.connections;
    handler_(std::move(socket), listener_->arrived_after());
    return;
  }
  refused_connections.Add();
  refusals_.remove_if(std::mem_fn(&Refusal::over));
  if (refusals_.size() >= FitStrangers(kMostRefusals)) refusals_.pop_front();
  refusals_.emplace_back(std::move(socket), service_.options.tls);
}

}  // namespace varve::resp
