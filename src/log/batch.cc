#include "log/batch.h"

#include <ranges>

#include "base/codec.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "base/repeats.h"
#include "layers/check_format.h"

namespace varve {

bool CanFollow(const Batch& batch, Timestamp closed_before) {
  Timestamp last = closed_before;
  const auto place = [](const Mutation& mutation) {
    return std::pair(mutation.space, mutation.key);
  };
  for (const Verdict& verdict : batch.verdicts) {
    if (!IsSound(verdict.receipt.ts)) return false;
    if (verdict.mutations.empty()) continue;
    if (verdict.receipt.ts <= std::exchange(last, verdict.receipt.ts)) return false;
    if (FirstRepeat(verdict.mutations | std::views::transform(place))) return false;
    for (const Mutation& mutation : verdict.mutations) {
      if (mutation.key.empty() || mutation.key.size() > kMaxStoredKeyBytes) return false;
    }
  }
  if (const auto& own = batch.stamping;
      own && !(IsSound(ClusterTime{own->first, own->lead}) && own->first <= own->last &&
               own->last <= batch.closed.ts)) {
    return false;
  }
  for (const auto& [confirmed, lead] : batch.confirmed_late) {
    if (!IsSound(ClusterTime{confirmed, lead})) return false;
  }
  if (batch.standing && batch.standing->confirmed_ts > closed_before) return false;
  return last < batch.closed.ts && IsSound(batch.closed) && IsSound(batch.dated_ts) &&
         batch.dated_ts <= batch.closed.ts &&
         (!batch.state ||
          (IsSound(*batch.state) && batch.state->timeline.dated_ts() <= batch.closed.ts));
}

AbridgedRecord Abridge(Record record) {
  const Bytes encoded = PartsOf(record).back().bytes;
  const Result<Batch> last = DecodeBatch(encoded, record.position);
  INVARIANT(last.ok(), "only a record of whole batches is abridged");
  record.body = BatchPart{Encode(Batch{.closed = last->closed, .checkpoint = last->checkpoint})};
  record.piece_bytes.clear();
  return {std::move(record), last->closed.ts};
}

std::vector<RowView> RowsOf(const Batch& batch, Space space) {
  std::vector<RowView> rows;
  for (const Verdict& verdict : batch.verdicts) {
    for (const Mutation& mutation : verdict.mutations) {
      if (mutation.space != space) continue;
      if (rows.empty()) rows.reserve(batch.verdicts.size());
      rows.push_back(mutation.At(verdict.receipt.ts));
    }
  }
  return rows;
}

Result<Batch> DecodeBatch(const Bytes& encoded, LogPosition position) {
  Result<Batch> batch = Decode<Batch>(encoded);
  if (!batch.ok()) {
    return MakeError(ErrorCode::kCorrupt, "{} holds a malformed batch", RecordName(position));
  }
  if (const auto& state = batch->state) RETURN_IF_ERROR(CheckFormat(state->format));
  return batch;
}

Result<std::vector<Batch>> BatchAssembler::Add(const Record& record) {
  if (record.start() != nullptr) {
    if (!earlier_parts_.empty()) REACHED("log.start_discards_parts");
    earlier_parts_ = std::string();
  }
  encoded_.clear();
  std::vector<Batch> batches;
  for (BatchPart& part : PartsOf(record)) {
    if (!part.last || !earlier_parts_.empty()) {
      earlier_parts_.append(part.bytes.view());
      if (!part.last) break;
      part.bytes = Bytes(std::exchange(earlier_parts_, {}));
    }
    ASSIGN_OR_RETURN(batches.emplace_back(),
                     DecodeBatch(encoded_.emplace_back(std::move(part.bytes)), record.position));
  }
  return batches;
}

}  // namespace varve
