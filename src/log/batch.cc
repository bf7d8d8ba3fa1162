#include "log/batch.h"

#include <absl/container/flat_hash_set.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {

bool CanFollow(const Batch& batch, Timestamp closed_before) {
  Timestamp last = closed_before;
  absl::flat_hash_set<std::pair<Space, std::string_view>> written;
  for (const Verdict& verdict : batch.verdicts) {
    if (verdict.mutations.empty()) continue;
    if (verdict.receipt.ts <= std::exchange(last, verdict.receipt.ts)) return false;
    written.clear();
    for (const Mutation& mutation : verdict.mutations) {
      if (mutation.key.empty() || mutation.key.size() > kMaxKeyBytes) return false;
      if (verdict.mutations.size() > 1 && !written.emplace(mutation.space, mutation.key).second) {
        return false;
      }
    }
  }
  return last < batch.closed.ts && IsSound(batch.closed) && (!batch.state || IsSound(*batch.state));
}

Result<std::optional<Batch>> BatchAssembler::Add(const Record& record) {
  const auto* part = std::get_if<BatchPart>(&record.body);
  if (part == nullptr) {
    if (!earlier_parts_.empty()) PROBE("log.fence_discards_parts");
    earlier_parts_ = std::string();
    return std::nullopt;
  }
  Bytes encoded = part->bytes;
  if (!part->last || !earlier_parts_.empty()) {
    earlier_parts_.append(part->bytes.view());
    if (!part->last) return std::nullopt;
    encoded = Bytes(std::exchange(earlier_parts_, {}));
  }
  Result<Batch> batch = Decode<Batch>(encoded);
  if (!batch.ok()) {
    return MakeError(ErrorCode::kCorrupt, "{} holds a malformed batch",
                     RecordName(record.position));
  }
  return *std::move(batch);
}

}  // namespace varve
