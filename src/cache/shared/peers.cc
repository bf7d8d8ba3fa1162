#include "cache/shared/peers.h"

namespace varve {
namespace {

// A new leader's first rosters lack most nodes, and units should not change homes for that.
constexpr Duration kLinger = 5s;

}  // namespace

void Peers::SetMembers(std::vector<std::string> addresses) {
  if (access_.executor == nullptr) return;
  access_.executor->Post([this, addresses = std::move(addresses)] { Admit(addresses); });
}

Future<PeerAnswer> Peers::Ask(const Placement& placement, Want want, const Piece& piece) {
  if (!placement.peer) return Future<PeerAnswer>::Ready(std::nullopt);
  const Promise<PeerAnswer> answer;
  access_.executor->Post([this, address = *placement.peer, want, piece, answer] {
    const auto found = known_.find(address);
    if (found == known_.end()) return answer.Set(std::nullopt);
    found->second.client->Ask(want, piece, answer);
  });
  return answer.future().OrAt(Now() + PatienceFor(want), std::nullopt);
}

void Peers::Admit(const std::vector<std::string>& addresses) {
  const Instant forget_at = Now() + kLinger;
  for (auto& [address, known] : known_) known.forget_at = known.forget_at.value_or(forget_at);
  for (const std::string& address : addresses) {
    if (address == access_.address) continue;
    Known& known = known_[address];
    known.forget_at.reset();
    if (!known.client)
      known.client = std::make_unique<PeerClient>(*access_.transport, ring_, address);
  }
  access_.executor->PostAt(forget_at, [this] { ForgetDeparted(); });
}

void Peers::ForgetDeparted() {
  std::erase_if(known_, [](const auto& entry) {
    return entry.second.forget_at.value_or(Instant::max()) <= Now();
  });
}

}  // namespace varve
