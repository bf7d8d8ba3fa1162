#include "cluster/messages/messages.h"

#include <algorithm>

#include "base/codec.h"

namespace varve {
namespace {

// A commit that broke a rule would reach the log, and no node could apply it.
bool IsSound(const Forward& forward) {
  return std::ranges::all_of(
      forward.proposals, [](const Proposal& proposal) { return Validate(proposal.command).ok(); });
}

bool IsSound(const Hello& hello) {
  return ValidateNodeName(hello.member.name).ok() && ValidateZone(hello.member.zone).ok();
}
bool IsSound(const Probe& probe) {
  return varve::IsSound(probe.wall_time) && varve::IsSound(probe.cluster_time);
}
bool IsUptime(Duration time) { return time >= 0s && time <= std::chrono::years(100); }
bool IsSound(LeaderTime time) { return IsUptime(time.since_start); }
// The record is checked later, but a follower first adds to its slot, which must not overflow.
bool IsSound(const Push& push) { return push.position.slot < Slot{int64_t{1} << 62}; }
bool IsSound(const HeldBatch& batch) { return IsSound(Push{batch.end}); }
bool IsSound(const Preview& preview) { return IsSound(preview.push); }
bool IsSpacing(Duration spacing) { return spacing >= 0s && spacing <= 1min; }
bool IsSound(const ProbeReply& reply) {
  return varve::IsSound(reply.clock) && IsSound(reply.sent_at) && IsUptime(reply.unsettled);
}
bool IsSound(const ProofAnswer& answer) {
  return answer.tag.value_or(0) >= 0 && varve::IsSound(answer.store_date) &&
         IsSpacing(answer.spacing);
}
// Any value of the other messages is one that a sound node could send.
template <typename Body>
bool IsSound(const Body& /*body*/) {
  return true;
}

template <typename... Bodies>
bool IsSound(const std::variant<Bodies...>& message) {
  return std::visit([](const auto& body) { return IsSound(body); }, message);
}

template <typename Message>
Result<Message> DecodeSound(const Bytes& bytes) {
  Result<Message> message = Decode<Message>(bytes);
  if (message.ok() && !IsSound(*message)) {
    return Error{ErrorCode::kCorrupt, "impossible message"};
  }
  return message;
}

}  // namespace

Result<ToLeader> DecodeToLeader(const Bytes& message) { return DecodeSound<ToLeader>(message); }

Result<ToFollower> DecodeToFollower(const Bytes& message) {
  return DecodeSound<ToFollower>(message);
}

Result<ProofAnswer> DecodeProofAnswer(const Bytes& message) {
  return DecodeSound<ProofAnswer>(message);
}

}  // namespace varve
