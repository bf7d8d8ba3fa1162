#include "log/record.h"

#include <zstd.h>

#include "base/envelope.h"
#include "base/hooks.h"
#include "log/format2.h"
#include "store/object_id.h"

namespace varve {
namespace {

// Higher levels are slower, and make a record no smaller.
constexpr int kZstdLevel = 1;
// A smaller part fits in one packet anyway.
constexpr size_t kLeastCompressedBytes = 1 * kKiB;
// Bounds what a frame can make its reader allocate.
constexpr size_t kMostCompressedBytes = 4 * kMiB;

std::optional<BatchPart> Expand(const BatchPart& compressed) {
  const Bytes& frame = compressed.bytes;
  // The values that mean "unknown" and "not a frame" are over the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostCompressedBytes) return std::nullopt;
  size_t expanded = 0;
  Bytes bytes = Bytes::Fill(
      size, [&](char* out) { expanded = ZSTD_decompress(out, size, frame.data(), frame.size()); });
  if (expanded != size) return std::nullopt;
  return BatchPart{std::move(bytes), compressed.last};
}

}  // namespace

size_t Record::bytes() const {
  const auto* part = std::get_if<BatchPart>(&body);
  return sizeof(Record) + (part != nullptr ? part->bytes.size() : 0);
}

LogPosition Record::next() const {
  return {fence() != nullptr ? fence()->successor.epoch : position.epoch, position.slot + 1};
}

std::string RecordName(LogPosition position) {
  return fmt::format("{}{:016x}-{:016x}/{:016x}", kLogPrefix, position.epoch.number,
                     position.epoch.nonce, position.slot);
}

std::optional<LogPosition> ParseRecordName(std::string_view name) {
  const auto field = [name](size_t index) {
    return HexField(name, kLogPrefix.size() + 17 * index).value_or(0);
  };
  const LogPosition position{{static_cast<int64_t>(field(0)), field(1)},
                             {static_cast<int64_t>(field(2))}};
  if (RecordName(position) != name) return std::nullopt;
  return position;
}

Record Compressed(Record record) {
  const BatchPart part = std::get<BatchPart>(record.body);
  const size_t size = part.bytes.size();
  if (size < kLeastCompressedBytes || size > kMostCompressedBytes) return record;
  const size_t room = size * 7 / 8;
  size_t used = 0;
  const Bytes frame = Bytes::Fill(room, [&](char* out) {
    used = ZSTD_compress(out, room, part.bytes.data(), size, kZstdLevel);
  });
  if (ZSTD_isError(used) != 0) return record;
  REACHED("log.record_compressed");
  record.body = CompressedPart{{frame.Slice(0, used), part.last}};
  return record;
}

Bytes SealRecord(ClusterId cluster, const Record& record) {
  return Seal(cluster, RecordName(record.position), record);
}

Result<Record> UnsealRecord(ClusterId cluster, LogPosition position, const Bytes& object) {
  const std::string name = RecordName(position);
  ASSIGN_OR_RETURN(Record record, (Unseal<Record, format2::Record>(cluster, name, object)));
  if (record.position != position || record.confirmed >= position.slot) {
    return MakeError(ErrorCode::kCorrupt, "{} does not belong in its slot", name);
  }
  const Fence* fence = record.fence();
  if (record.lease < 0s || record.lease > kLongestLease ||
      (fence != nullptr && (fence->successor.epoch.number <= 0 ||
                            fence->successor.epoch.number - 1 != position.epoch.number))) {
    return MakeError(ErrorCode::kCorrupt, "{} has an impossible lease or successor", name);
  }
  if (const auto* compressed = std::get_if<CompressedPart>(&record.body)) {
    std::optional<BatchPart> part = Expand(compressed->part);
    if (!part) return MakeError(ErrorCode::kCorrupt, "{} cannot be decompressed", name);
    record.body = *std::move(part);
  }
  return record;
}

}  // namespace varve
