#include "log/held_batch.h"

#include "base/hooks.h"

namespace varve {

HeldBatch Compressed(HeldBatch batch) {
  if (const std::optional<CompressedPart> compressed = Compressed(BatchPart{batch.encoded})) {
    REACHED("log.held_batch_compressed");
    batch.encoded = compressed->part.bytes;
    batch.compressed = true;
  }
  return batch;
}

Result<HeldBatch> Expanded(HeldBatch batch) {
  if (!std::exchange(batch.compressed, false)) return batch;
  const std::optional<BatchPart> part = Expanded(CompressedPart{{batch.encoded}});
  if (!part) return Error{ErrorCode::kCorrupt, "a pushed batch cannot be decompressed"};
  batch.encoded = part->bytes;
  return batch;
}

}  // namespace varve
