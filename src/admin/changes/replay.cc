#include "admin/changes/replay.h"

#include <algorithm>
#include <iterator>

#include "admin/backup_room.h"
#include "admin/changes/segment_store.h"

namespace varve {
namespace {

Task<Result<Bytes>> LoadPackedRows(Storage backups, Segment segment) {
  CO_ASSIGN_OR_RETURN(const SegmentBody body, co_await LoadSegment(backups, segment));
  co_return body.packed_rows;
}

// Each key's last row among the next changes, in order of key.
Task<Result<RowBatch>> NextChunk(ChangeSource& changes, size_t most_bytes, CopyTally& tally) {
  RowBatch chunk;
  for (size_t bytes = 0; bytes < most_bytes && !changes.done();) {
    CO_ASSIGN_OR_RETURN(RowBatch batch, co_await changes.Next());
    if (batch.rows.empty()) continue;
    tally.progress.Add(batch.rows.size());
    bytes += batch.rows.size() * sizeof(RowView);
    for (const Bytes& kept : batch.kept) bytes += kept.size();
    std::ranges::copy(batch.rows, std::back_inserter(chunk.rows));
    std::ranges::move(batch.kept, std::back_inserter(chunk.kept));
  }
  std::ranges::sort(chunk.rows, [](const RowView& a, const RowView& b) {
    const int order = a.key.compare(b.key);
    return order != 0 ? order < 0 : a.ts > b.ts;
  });
  chunk.rows.erase(std::ranges::unique(chunk.rows, {}, &RowView::key).begin(), chunk.rows.end());
  co_return chunk;
}

void Count(const RowBatch& chunk, CopyCounts& counts) {
  for (const RowView& row : chunk.rows) {
    if (row.kind == RowKind::kDelete) {
      ++counts.deleted_rows;
    } else {
      ++counts.copied_rows;
      counts.copied_bytes += row.key.size() + row.body().size();
    }
  }
}

}  // namespace

RowBatch RowsOf(client::Changes page) {
  RowBatch batch{.kept = {page.reply}};
  batch.rows.reserve(page.changes.size());
  for (const client::Change& change : page.changes) {
    if (!change.value) {
      batch.rows.push_back({change.key, change.version, RowKind::kDelete});
      continue;
    }
    const std::string header = HeaderOf(change.expires_ts, {});
    batch.rows.push_back({change.key, change.version, KindOf(header, /*is_pointer=*/false),
                          header.empty()
                              ? *change.value
                              : batch.Keep(Bytes(PayloadOf(header, std::string(*change.value))))});
  }
  return batch;
}

ChangeSource::ChangeSource(const Storage& backups, Trail trail, client::Client* cluster,
                           Timestamp after, Timestamp until)
    : backups_(backups),
      trail_(std::move(trail)),
      cluster_(cluster),
      position_(after),
      until_(until),
      loads_(kSegmentsAtOnce, kSegmentBytesAtOnce) {}

Task<Result<RowBatch>> ChangeSource::Next() {
  if (taken_ < trail_.size()) {
    Result<RowBatch> saved = co_await NextSaved();
    met_damage_ = saved.Is(ErrorCode::kCorrupt) || saved.Is(ErrorCode::kNotFound);
    co_return saved;
  }
  if (!feed_) feed_.emplace(*cluster_, position_, until_);
  CO_ASSIGN_OR_RETURN(client::Changes page, co_await feed_->Next());
  if (feed_->done()) position_ = until_;
  co_return RowsOf(std::move(page));
}

Task<Result<RowBatch>> ChangeSource::NextSaved() {
  for (; asked_ < trail_.size() && trail_[asked_].after.ts < until_ && !loads_.due(); ++asked_) {
    loads_.Add(LoadPackedRows(backups_, trail_[asked_]), trail_[asked_].size);
  }
  const Segment& segment = trail_[taken_++];
  CO_ASSIGN_OR_RETURN(const Bytes packed, co_await loads_.Next());
  CO_ASSIGN_OR_RETURN(RowBatch batch, UnpackRows(segment, packed));
  std::erase_if(batch.rows,
                [this](const RowView& row) { return row.ts <= position_ || row.ts > until_; });
  position_ = segment.until.ts;
  co_return batch;
}

Task<Result<std::shared_ptr<const Checkpoint>>> Replay(ChangeSource& changes, Storage storage,
                                                       Manifest manifest, CopyTally& tally,
                                                       ReplayOptions options) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(RowBatch chunk, co_await NextChunk(changes, options.chunk_bytes, tally));
    Count(chunk, tally.counts);
    TreeWriter writer(storage, std::move(manifest));
    CO_RETURN_IF_ERROR(co_await writer.Add(std::move(chunk)));
    CO_ASSIGN_OR_RETURN(const auto written, co_await writer.Finish(options.compacts));
    if (changes.done()) co_return written;
    // Otherwise a long replay would need room for every merge's input until its end.
    CO_RETURN_IF_ERROR(co_await DeleteSpentUploads(*written));
    manifest = written->manifest();
  }
}

}  // namespace varve
