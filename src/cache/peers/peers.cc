#include "cache/peers/peers.h"

#include "base/codec.h"

namespace varve {
namespace {

// Bounds the peers that a node learns of from other peers, rather than from the roster.
constexpr size_t kMostMet = 1024;

}  // namespace

void Peers::SetMembers(std::vector<std::string> addresses, std::string_view leader) {
  if (access_.executor == nullptr) return;
  meeting_ = false;
  ring_.SetLeader(leader);
  access_.executor->Post([this, addresses = std::move(addresses)] {
    for (auto& [address, known] : known_)
      known.forget_at = known.forget_at.value_or(Now() + tuning_.linger);
    Admit(addresses, /*members=*/true);
  });
}

void Peers::MeetAt(std::string address) {
  if (access_.executor == nullptr) return;
  meeting_ = true;
  Spawn(Meet(std::move(address)));
}

Task<> Peers::Meet(std::string address) {
  const Instant end = Now() + tuning_.longest_meeting;
  for (Backoff backoff(20ms, 500ms); meeting_ && Now() < end; co_await backoff.Wait()) {
    Admit({address}, /*members=*/false);
    const PeerAnswer answer = co_await Ask({.peer = address}, {Want::kMeet, {}, access_.address});
    const auto met = Decode<std::vector<std::string>>(answer.value_or(Bytes()));
    if (met.ok()) Admit(*met, /*members=*/false);
  }
  meeting_ = false;
}

Bytes Peers::Welcome(const std::string& address) {
  Admit({address}, /*members=*/false);
  return Encode(KnownAddresses());
}

std::vector<std::string> Peers::KnownAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(known_.size());
  for (const auto& entry : known_) addresses.push_back(entry.first);
  return addresses;
}

void Peers::SpareLinks() { spared_until_ = Now() + tuning_.spared_for; }

Future<PeerAnswer> Peers::Ask(const Placement& placement, Question question) {
  const bool large = question.want != Want::kDiscard && question.exact() &&
                     question.piece.size >= tuning_.spared_answer_bytes;
  if (!placement.peer || (large && Now() < spared_until_.load())) {
    return Future<PeerAnswer>::Ready(std::nullopt);
  }
  const Instant deadline = Now() + question.patience();
  const Promise<PeerAnswer> answer;
  access_.executor->Post([this, address = *placement.peer, question = std::move(question), answer] {
    const auto found = known_.find(address);
    if (found == known_.end()) return answer.Set(std::nullopt);
    found->second.client->Ask(question, answer);
  });
  return answer.future().OrAt(deadline, std::nullopt);
}

void Peers::TellAll(Question question) {
  if (access_.executor == nullptr) return;
  access_.executor->Post([this, question = std::move(question)] {
    for (const auto& [address, known] : known_) known.client->Ask(question, {});
  });
}

void Peers::Spawn(Task<> task) const {
  Executor& executor = access_.executor != nullptr ? *access_.executor : Executor::Current();
  executor.Post(
      [task = std::move(task)]() mutable { Executor::Current().tasks().Spawn(std::move(task)); });
}

void Peers::Admit(const std::vector<std::string>& addresses, bool members) {
  const Instant forget_at = Now() + tuning_.linger;
  for (const std::string& address : addresses) {
    if (address == access_.address || (!members && known_.size() >= kMostMet)) continue;
    Known& known = known_.try_emplace(address, nullptr, forget_at).first->second;
    if (!known.client) {
      known.client =
          std::make_unique<PeerClient>(*access_.transport, ring_, congested_, address, tuning_);
    }
    if (known.forget_at) known.forget_at = members ? std::nullopt : std::optional(forget_at);
  }
  ring_.SetKnown(KnownAddresses());
  access_.executor->PostAt(forget_at, [this] { ForgetDeparted(); });
}

void Peers::ForgetDeparted() {
  std::erase_if(known_, [](const auto& entry) {
    return entry.second.forget_at.value_or(Instant::max()) <= Now();
  });
  ring_.SetKnown(KnownAddresses());
}

}  // namespace varve
