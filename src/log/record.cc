#include "log/record.h"

#include <algorithm>
#include <numeric>

#include <zstd.h>

#include "base/codec.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "store/object_id.h"

namespace varve {
namespace {

// Higher levels are slower, and make a record no smaller.
constexpr int kZstdLevel = 1;
// A smaller part fits in one packet anyway.
constexpr size_t kLeastCompressedBytes = 1 * kKiB;
// Bounds what a frame can make its reader allocate.
constexpr size_t kMostCompressedBytes = 4 * kMiB;

// Kept, so that a record does not wait for one to be made.
template <auto kMake, auto kFree>
auto* ThreadContext() {
  using Context = std::remove_pointer_t<decltype(kMake())>;
  thread_local const std::unique_ptr<Context, decltype(kFree)> context(kMake(), kFree);
  return context.get();
}

std::string EpochObjectName(ClusterId cluster, int64_t number, std::string_view kind) {
  return fmt::format("{}{:016x}-{:016x}.{}", kEpochPrefix, number, cluster.value, kind);
}

Result<Record> UnsealNamed(ClusterId cluster, const std::string& name, const Bytes& object) {
  ASSIGN_OR_RETURN(Record record, Unseal<Record>(cluster, name, object));
  const auto [epoch, slot] = record.position;
  if (EnvelopeVersion(object) < kFirstExtensibleFormat || NameOf(cluster, record) != name ||
      record.confirmed >= slot || slot == Slot::Max()) {
    return MakeError(ErrorCode::kCorrupt, "{} does not belong in its slot", name);
  }
  const auto is_sound = [](Duration wait) { return wait >= 0s && wait <= kLongestLease; };
  if (!is_sound(record.lease) || (record.handover && !is_sound(record.handover->time_needed))) {
    return MakeError(ErrorCode::kCorrupt, "{} has an impossible lease", name);
  }
  if (record.panel && (record.panel->id.epoch != epoch.number || !IsSound(*record.panel))) {
    return MakeError(ErrorCode::kCorrupt, "{} names impossible deputies", name);
  }
  if (record.latches && record.latches->marks.empty()) {
    return MakeError(ErrorCode::kCorrupt, "{} names no mark", name);
  }
  if (const EpochStart* start = record.start();
      start != nullptr && (start->leadership.epoch != epoch || record.confirmed != Slot{} ||
                           start->previous.number < 0 || start->previous.number >= epoch.number)) {
    return MakeError(ErrorCode::kCorrupt, "{} starts an impossible epoch", name);
  }
  if (const auto* compressed = std::get_if<CompressedPart>(&record.body)) {
    std::optional<BatchPart> part = Expanded(*compressed);
    if (!part) return MakeError(ErrorCode::kCorrupt, "{} cannot be decompressed", name);
    record.body = *std::move(part);
  }
  if (record.rebuilt_for || (record.tail && record.tail->first >= slot) ||
      !IsSound(record.lost_until.value_or(Timestamp{}))) {
    return MakeError(ErrorCode::kCorrupt, "{} has an impossible tail", name);
  }
  if (!record.HasSoundPieces()) {
    return MakeError(ErrorCode::kCorrupt, "{} is smaller than its batches", name);
  }
  return record;
}

}  // namespace

size_t Record::bytes() const {
  const auto* part = std::get_if<BatchPart>(&body);
  return sizeof(Record) + (part != nullptr ? part->bytes.size() : 0);
}

bool Record::HasSoundPieces() const {
  const auto* part = std::get_if<BatchPart>(&body);
  return std::accumulate(piece_bytes.begin(), piece_bytes.end(), uint64_t{0}) <=
         (part != nullptr ? part->bytes.size() : 0);
}

Record RecordOf(LogPosition position, std::span<const BatchPart> pieces) {
  Record record{.position = position, .body = pieces.back()};
  if (pieces.size() == 1) return record;
  std::string joined;
  for (const BatchPart& piece : pieces) {
    joined.append(piece.bytes.view());
    record.piece_bytes.push_back(static_cast<uint32_t>(piece.bytes.size()));
  }
  record.piece_bytes.pop_back();
  record.body = BatchPart{Bytes(std::move(joined)), pieces.back().last};
  return record;
}

std::vector<BatchPart> PartsOf(const Record& record) {
  const auto* whole = std::get_if<BatchPart>(&record.body);
  if (whole == nullptr) return {};
  std::vector<BatchPart> pieces;
  size_t offset = 0;
  for (const uint32_t size : record.piece_bytes) {
    pieces.push_back({whole->bytes.Slice(offset, size)});
    offset += size;
  }
  pieces.push_back({whole->bytes.Slice(offset, whole->bytes.size() - offset), whole->last});
  return pieces;
}

Record VacancyRecord(LogPosition position, std::optional<Site> site) {
  return {.position = position,
          .confirmed = position.slot - 1,
          .handover = Successor{},
          .body = BatchPart{.bytes = site ? Encode(*site) : Bytes(), .last = false}};
}

std::optional<Site> SiteInVacancy(const Record& record) {
  const auto* part = std::get_if<BatchPart>(&record.body);
  if (part == nullptr) return std::nullopt;
  const Result<Site> site = Decode<Site>(part->bytes);
  return site.ok() ? std::optional(*site) : std::nullopt;
}

std::string RecordName(LogPosition position) {
  return fmt::format("{}{:016x}-{:016x}/{:016x}", kLogPrefix, position.epoch.number,
                     position.epoch.nonce, position.slot);
}

std::optional<LogPosition> ParseRecordName(std::string_view name) {
  const auto field = [name](size_t index) {
    return HexField(name, kLogPrefix.size() + 17 * index).value_or(0);
  };
  // No log gets so far, and a reader that counted on from such a name would overflow.
  if (std::max(field(0), field(2)) > INT64_MAX / 2) return std::nullopt;
  const LogPosition position{{static_cast<int64_t>(field(0)), field(1)},
                             {static_cast<int64_t>(field(2))}};
  if (RecordName(position) != name) return std::nullopt;
  return position;
}

std::string ClaimName(ClusterId cluster, int64_t number) {
  return EpochObjectName(cluster, number, "claim");
}

std::string DoorName(ClusterId cluster, int64_t number) {
  return EpochObjectName(cluster, number, "door");
}

std::string StartName(ClusterId cluster, int64_t number) {
  return EpochObjectName(cluster, number, "start");
}

std::string NameOf(ClusterId cluster, const Record& record) {
  return record.start() != nullptr ? StartName(cluster, record.position.epoch.number)
                                   : RecordName(record.position);
}

Record Compressed(Record record) {
  if (std::optional<CompressedPart> part = Compressed(std::get<BatchPart>(record.body))) {
    REACHED("log.record_compressed");
    record.body = *std::move(part);
  }
  return record;
}

std::optional<CompressedPart> Compressed(const BatchPart& part) {
  const size_t size = part.bytes.size();
  if (size < kLeastCompressedBytes || size > kMostCompressedBytes) return std::nullopt;
  const size_t room = size * 7 / 8;
  size_t used = 0;
  const Bytes frame = Bytes::Fill(room, [&](char* out) {
    used = ZSTD_compressCCtx(ThreadContext<ZSTD_createCCtx, ZSTD_freeCCtx>(), out, room,
                             part.bytes.data(), size, kZstdLevel);
  });
  if (ZSTD_isError(used) != 0) return std::nullopt;
  return CompressedPart{{frame.Slice(0, used), part.last}};
}

std::optional<BatchPart> Expanded(const CompressedPart& compressed) {
  const Bytes& frame = compressed.part.bytes;
  // The values that mean "unknown" and "not a frame" are over the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostCompressedBytes) return std::nullopt;
  size_t expanded = 0;
  Bytes bytes = Bytes::Fill(size, [&](char* out) {
    expanded = ZSTD_decompressDCtx(ThreadContext<ZSTD_createDCtx, ZSTD_freeDCtx>(), out, size,
                                   frame.data(), frame.size());
  });
  if (expanded != size) return std::nullopt;
  return BatchPart{std::move(bytes), compressed.part.last};
}

Bytes SealRecord(ClusterId cluster, const Record& record) {
  return Seal(cluster, NameOf(cluster, record), record);
}

Result<Record> UnsealRecord(ClusterId cluster, LogPosition position, const Bytes& object) {
  return UnsealNamed(cluster, RecordName(position), object);
}

Result<Record> UnsealStart(ClusterId cluster, int64_t number, const Bytes& object) {
  return UnsealNamed(cluster, StartName(cluster, number), object);
}

}  // namespace varve
