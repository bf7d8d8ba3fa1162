#include "cluster/messages.h"

#include <algorithm>

#include <zstd.h>

#include "base/codec.h"
#include "base/transport.h"

namespace varve {
namespace {

// Higher levels are slower, and make a record no smaller.
constexpr int kZstdLevel = 1;

// A commit that broke a rule would reach the log, and no node could apply it.
bool IsSound(const Forward& forward) {
  return std::ranges::all_of(
      forward.proposals, [](const Proposal& proposal) { return Validate(proposal.command).ok(); });
}

bool IsSound(const Hello& hello) { return ValidateNodeName(hello.member.name).ok(); }
bool IsSound(const Probe& probe) { return varve::IsSound(probe.wall_time); }
bool IsSound(const ProbeReply& reply) {
  return varve::IsSound(reply.clock) && reply.spacing >= 0s && reply.spacing <= 1min;
}
// Its record is checked as a stored one is.
bool IsSound(const Push& /*push*/) { return true; }
bool IsSound(const CompressedPush& /*push*/) { return true; }
bool IsSound(const Roster& /*roster*/) { return true; }

template <typename Message>
Result<Message> DecodeSound(const Bytes& bytes) {
  Result<Message> message = Decode<Message>(bytes);
  if (message.ok() && !std::visit([](const auto& body) { return IsSound(body); }, *message)) {
    return Error{ErrorCode::kCorrupt, "impossible message"};
  }
  return message;
}

}  // namespace

CompressedPush Compress(const Push& push) {
  std::string frame(ZSTD_compressBound(push.object.size()), '\0');
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), push.object.data(), push.object.size(), kZstdLevel);
  INVARIANT_LE(size, frame.size(), "compression succeeds when it has room");
  frame.resize(size);
  return {push.position, Bytes(std::move(frame))};
}

Result<Push> Decompress(const CompressedPush& push) {
  // The values that mean "unknown" and "not a frame" are over the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(push.frame.data(), push.frame.size());
  if (size > kMaxPeerMessageBytes) return Error{ErrorCode::kCorrupt, "impossible frame"};
  std::string object(size, '\0');
  if (ZSTD_decompress(object.data(), size, push.frame.data(), push.frame.size()) != size) {
    return Error{ErrorCode::kCorrupt, "damaged frame"};
  }
  return Push{push.position, Bytes(std::move(object))};
}

Result<ToLeader> DecodeToLeader(const Bytes& message) { return DecodeSound<ToLeader>(message); }

Result<ToFollower> DecodeToFollower(const Bytes& message) {
  return DecodeSound<ToFollower>(message);
}

}  // namespace varve
