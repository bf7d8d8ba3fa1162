#include "cluster/following/relay.h"

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter relayed_bytes("relayed_bytes", "Bytes of records that this node has passed on as a relay");

}  // namespace

Relay::Relay(Transport& transport, size_t queue_bytes)
    : transport_(transport), queue_bytes_(queue_bytes) {
  transport_.OnAccept(PeerService::kRelay,
                      [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
}

Relay::~Relay() { transport_.OnAccept(PeerService::kRelay, nullptr); }

void Relay::Accept(std::unique_ptr<Link> link) {
  const auto child = children_.insert(children_.end(), std::move(link));
  const auto drop = [this, child] { children_.erase(child); };
  (*child)->Start({.on_message = [drop](const Bytes& /*unused*/) { drop(); }, .on_close = drop});
}

void Relay::Pass(const Bytes& message) {
  if (children_.remove_if([&](auto& child) { return child->queued_bytes() > queue_bytes_; }) > 0) {
    REACHED("relay.slow_child_dropped");
  }
  for (const std::unique_ptr<Link>& child : children_) {
    relayed_bytes.Add(message.size());
    child->Send(message);
    child->Flush();
  }
}

}  // namespace varve
