#include "net/tcp_transport.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "net/resources.h"

namespace varve {
namespace {

constexpr Duration kComplaintSpacing = 5s;

Counter failed_links("peer_links_failed",
                     "Links to or from peers that ended before their signature");

}  // namespace

TcpTransport::TcpTransport(std::unique_ptr<Listener> listener, PeerSecurity security,
                           std::map<PeerService, EventLoop*> loops)
    : security_(std::move(security)), loops_(std::move(loops)), listener_(std::move(listener)) {
  security_.tls = TlsContext::ForPeers(security_.tls);
  listener_->Start([this](Descriptor socket) { Admit(std::move(socket)); });
}

std::unique_ptr<Link> TcpTransport::Dial(const std::string& address, PeerService service) {
  const Result<Address> parsed = ParseAddress(address);
  // No host has an empty name, so a malformed address fails as any other dial does.
  return std::make_unique<TcpLink>(parsed.ok() ? *parsed : Address(), service, security_,
                                   [this](TcpLink& link, const Status& proven) {
                                     if (!proven.ok()) Complain(link, proven.error());
                                   });
}

void TcpTransport::Admit(Descriptor socket) {
  if (unproven_.size() >= FitStrangers(kMaxUnproven)) {
    Judge(*unproven_.front(),
          Error{ErrorCode::kOverloaded, "too many links await their signature"});
  }
  unproven_.push_back(std::make_unique<TcpLink>(
      std::move(socket), security_,
      [this](TcpLink& link, const Status& proven) { Judge(link, proven); }));
}

void TcpTransport::Judge(const TcpLink& link, const Status& proven) {
  const auto place = std::ranges::find(unproven_, &link, &std::unique_ptr<TcpLink>::get);
  std::unique_ptr<TcpLink> judged = std::move(*place);
  unproven_.erase(place);
  if (!proven.ok()) return Complain(*judged, proven.error());
  const auto loop = loops_.find(judged->service());
  loop != loops_.end() ? MoveTo(*loop->second, std::move(judged)) : Offer(std::move(judged));
}

// The dialler sends nothing until it has our signature, which leaves from the other loop.
void TcpTransport::MoveTo(EventLoop& loop, std::unique_ptr<TcpLink> link) {
  link->Leave();
  Executor::Current().Post([this, &loop, link = std::move(link)]() mutable {
    loop.Post([this, link = std::move(link)]() mutable {
      link->Join();
      Offer(std::move(link));
    });
  });
}

void TcpTransport::Offer(std::unique_ptr<TcpLink> link) {
  // A copy, since the handler may replace itself.
  const AcceptHandler handler = on_accept_[static_cast<size_t>(link->service())];
  if (handler) handler(std::move(link));
}

void TcpTransport::Complain(const TcpLink& link, const Error& reason) {
  failed_links.Add();
  if (Now() < last_complaint_.load() + kComplaintSpacing) return;
  last_complaint_ = Now();
  spdlog::warn("no link with the peer at {}: {}", link.peer(), reason.message);
}

}  // namespace varve
