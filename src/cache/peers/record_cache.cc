#include "cache/peers/record_cache.h"

#include "base/envelope.h"

namespace varve {
namespace {

// A key for the record, in the ring and in memory. It is empty, so no piece of a table has it. If
// two names hash alike the reader finds out, since a record's checksum covers its name.
Piece StandIn(std::string_view name) { return {.object = {.nonce = Checksum(name)}}; }

bool IsInTheLog(std::string_view name) {
  constexpr size_t kLongestName = 64;
  constexpr std::string_view kPrefix = "log/";
  return name.size() <= kLongestName && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef-/", kPrefix.size()) == std::string_view::npos;
}

}  // namespace

Task<PeerAnswer> RecordCache::Find(std::string name) {
  const Instant asked_at = Now();
  if (!peers_.meeting() || asked_at < resting_until_.load()) co_return std::nullopt;
  const Placement placement = peers_.Place(StandIn(name));
  if (!placement.peer) co_return std::nullopt;
  if (placement.home) {
    const Result<Bytes> bytes = co_await Fetch(std::move(name));
    co_return bytes.ok() ? PeerAnswer(*bytes) : std::nullopt;
  }
  const Question question{Want::kRecord, {}, std::move(name)};
  PeerAnswer bytes = co_await peers_.Ask(placement, question);
  // Records are read in order, so one home that cannot reach the store would hold up all of them.
  if (Now() >= asked_at + question.patience()) resting_until_ = Now() + tuning_.record_rest;
  co_return bytes;
}

Task<Result<Bytes>> RecordCache::Fetch(std::string name) {
  if (!IsInTheLog(name)) co_return Error{ErrorCode::kInvalid, "not the name of a record"};
  co_return co_await flights_.Join(PieceKey(StandIn(name)), FetchAlone(name));
}

Task<Result<Bytes>> RecordCache::FetchAlone(std::string name) {
  const PieceKey key(StandIn(name));
  if (std::optional<Bytes> kept = memory_.Find(key)) co_return *std::move(kept);
  // The askers may have no other way to know that it is durable (O1).
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await store_.Get(name, {.durable = true}));
  memory_.Add(key, bytes, bytes.size());
  co_return bytes;
}

}  // namespace varve
