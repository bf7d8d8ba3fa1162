#include "admin/changes/segment_store.h"

#include <algorithm>

#include <zstd.h>

#include "base/envelope.h"
#include "base/invariant.h"
#include "layers/check_format.h"
#include "store/absence.h"
#include "store/create.h"

namespace varve {
namespace {

constexpr int kFastestLevel = 1;
// Far more than a segment's share of changes, and the largest commit after those.
constexpr size_t kMostUnpackedBytes = 1 * kGiB;
constexpr Duration kSavePatience = 30s;

Task<Result<std::vector<Segment>>> List(Store& store, NameRange range) {
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await store.List(std::string(kSegmentPrefix), range, Lane::kClient));
  std::vector<Segment> segments;
  for (const ObjectInfo& object : objects) {
    if (const std::optional<Segment> segment = ParseSegmentName(object.name)) {
      segments.emplace_back(*segment).size = object.size;
    }
  }
  std::ranges::sort(segments, {}, [](const Segment& segment) {
    return std::tuple(segment.after.ts, segment.until.ts, segment.dated_until);
  });
  co_return segments;
}

// Every segment that ends at or before `ts` has a name below this one.
std::string NamePast(Timestamp ts) { return fmt::format("{}{:016x}", kSegmentPrefix, ts + 1us); }

bool MayHaveSegments(const Checkpoint& backups) {
  return std::ranges::any_of(backups.manifest().cut.state.pins,
                             [](const Pin& pin) { return PointOf(pin).leader != 0; });
}

}  // namespace

Bytes PackRows(const std::vector<RowView>& rows) {
  const Bytes plain = Encode(rows);
  const size_t room = ZSTD_compressBound(plain.size());
  size_t used = 0;
  Bytes frame = Bytes::Fill(room, [&](char* out) {
    used = ZSTD_compress(out, room, plain.data(), plain.size(), kFastestLevel);
  });
  INVARIANT(ZSTD_isError(used) == 0, "zstd has room for any input");
  return std::move(frame).Slice(0, used);
}

Result<RowBatch> UnpackRows(const Segment& segment, const Bytes& packed) {
  const Error malformed = MakeError(ErrorCode::kCorrupt, "{} is malformed", SegmentName(segment));
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMostUnpackedBytes) return malformed;
  size_t expanded = 0;
  const Bytes plain = Bytes::Fill(size, [&](char* out) {
    expanded = ZSTD_decompress(out, size, packed.data(), packed.size());
  });
  if (expanded != size) return malformed;
  Result<std::vector<RowView>> rows = Decode<std::vector<RowView>>(plain);
  if (!rows.ok()) return malformed;
  return RowBatch{.rows = *std::move(rows), .kept = {plain}};
}

Task<Status> SaveSegment(Storage storage, Segment segment, SegmentBody body) {
  const std::string name = SegmentName(segment);
  const Status created = co_await CreateExactly(
      *storage.store, name, Seal(storage.cluster, name, body), Lane::kClient, kSavePatience);
  if (!created.Is(ErrorCode::kExists)) co_return created;
  // Another follower has saved the same changes.
  CO_RETURN_IF_ERROR(co_await LoadSegment(storage, segment));
  co_return kOk;
}

Task<Result<SegmentBody>> LoadSegment(Storage storage, Segment segment) {
  const std::string name = SegmentName(segment);
  CO_ASSIGN_OR_RETURN(const Bytes object,
                      co_await storage.store->Get(name, {.lane = Lane::kBulk, .durable = true}));
  CO_ASSIGN_OR_RETURN(SegmentBody body, Unseal<SegmentBody>(storage.cluster, name, object));
  CO_RETURN_IF_ERROR(CheckFormat(body.setup.state.format));
  co_return body;
}

Task<Result<std::vector<Segment>>> ListSegments(const Checkpoint& backups) {
  if (!MayHaveSegments(backups)) co_return std::vector<Segment>();
  const Manifest& manifest = backups.manifest();
  Store& store = *backups.storage().store;
  const NameRange kept = NamePast(manifest.cut.state.horizon);
  CO_ASSIGN_OR_RETURN(std::vector<Segment> segments, co_await List(store, kept));
  if (FindOrphans(segments, manifest).empty()) co_return segments;
  // A listing may show a new segment and miss the one before. A second shows all up to the first.
  const Timestamp newest = segments.back().after.ts;
  CO_ASSIGN_OR_RETURN(segments, co_await List(store, kept));
  std::erase_if(segments, [newest](const Segment& segment) { return segment.after.ts > newest; });
  co_return segments;
}

Error LostBefore(const Store& store, const Segment& orphan) {
  return MissingFrom(store, fmt::format("the store has lost the changes up to timestamp {}, which "
                                        "came before {}",
                                        orphan.after.ts, SegmentName(orphan)));
}

Task<Status> PruneSegments(const Checkpoint& backups) {
  Store& store = *backups.storage().store;
  CO_ASSIGN_OR_RETURN(const std::vector<Segment> spent,
                      co_await List(store, {"", NamePast(backups.manifest().cut.state.horizon)}));
  std::vector<std::string> names;
  names.reserve(spent.size());
  for (const Segment& segment : spent) names.push_back(SegmentName(segment));
  co_return names.empty() ? kOk : co_await store.Delete(std::move(names));
}

bool IsFollowed(const Checkpoint& backups) {
  const std::string stem = FollowerStem(backups.storage().cluster);
  return std::ranges::any_of(backups.manifest().cut.state.cursors, [&](const FeedCursor& cursor) {
    return cursor.name.starts_with(stem);
  });
}

}  // namespace varve
