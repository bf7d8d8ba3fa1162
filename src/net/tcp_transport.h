#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/transport.h"
#include "net/listener.h"
#include "net/tcp_link.h"

namespace varve {

// Links between nodes over TLS. Create and use it on one loop. It outlives its links.
// But any loop may dial, and a service in `loops` has its links accepted and used on that one.
class TcpTransport final : public Transport {
 public:
  // When more than this have yet to prove themselves, the oldest is closed.
  static constexpr size_t kMaxUnproven = 256;

  TcpTransport(std::unique_ptr<Listener> listener, PeerSecurity security,
               std::map<PeerService, EventLoop*> loops = {});

  std::unique_ptr<Link> Dial(const std::string& address, PeerService service) override;
  void OnAccept(PeerService service, AcceptHandler handler) override {
    on_accept_[static_cast<size_t>(service)] = std::move(handler);
  }

 private:
  void Admit(Descriptor socket);
  void Judge(const TcpLink& link, const Status& proven);
  void MoveTo(EventLoop& loop, std::unique_ptr<TcpLink> link);
  void Offer(std::unique_ptr<TcpLink> link);
  void Complain(const TcpLink& link, const Error& reason);

  PeerSecurity security_;
  const std::map<PeerService, EventLoop*> loops_;
  std::array<AcceptHandler, kPeerServices> on_accept_;
  std::list<std::unique_ptr<TcpLink>> unproven_;
  std::atomic<Instant> last_complaint_ = kLongAgo;
  std::unique_ptr<Listener> listener_;
};

}  // namespace varve
