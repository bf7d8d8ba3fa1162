#include "log/batch.h"

#include "base/codec.h"
#include "base/hooks.h"

namespace varve {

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
