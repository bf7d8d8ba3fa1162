#include "compaction/run_writer.h"

#include <algorithm>

#include "base/async.h"
#include "base/hooks.h"
#include "compaction/blob_plan.h"
#include "compaction/row_filter.h"
#include "layers/space_rule.h"
#include "table/blob_format.h"

namespace varve {
namespace {

// A key is long once its rows, before compression, would take this share of a table.
constexpr size_t kLongKeysInTable = 4;
// In one stream of rows. However the keys are laid out, tables do not become many.
constexpr size_t kMostSeams = 2;

Task<std::vector<DraftBlock>> CompressAll(std::vector<DraftBlock> drafts) {
  for (DraftBlock& draft : drafts) draft.Compress();
  co_return drafts;
}

}  // namespace

RunWriter::RunWriter(Uploader& uploader, Space space, std::vector<Executor*> compressors,
                     std::span<const TableInfo> kept, std::span<const OwnedRange> ranges)
    : uploader_(uploader),
      space_(space),
      compressors_(std::move(compressors)),
      kept_(kept),
      cuts_(ranges, uploader.storage().tuning) {
  if (compressors_.empty()) compressors_.push_back(&Executor::Current());
}

void RunWriter::Add(const RowView& row, bool due) {
  if (row.key != key_) {
    Release();
    table_ends_ |= std::exchange(long_key_, false);
    table_ends_ |= cuts_.CutsBefore(row.key);
    // So that a dropped index's tables can go unread.
    table_ends_ |= space_ == Space::kEntries && IndexOfEntry(row.key) != IndexOfEntry(key_);
    key_ = row.key;
    newer_ts_ = {};
  }
  cuts_.Count(row);
  for (; !kept_.empty() && kept_.front().first_key <= key_; kept_ = kept_.subspan(1)) {
    const TableInfo& kept = kept_.front();
    if (kept.first_key == key_) MakeKeyLong();
    if (!EndsBefore(kept, row.key, row.ts)) break;
    Release();
    table_ends_ = true;
    if (kept.first_key == key_) newer_ts_ = kept.oldest_ts;
  }
  held_.push_back({row.ts, row.kind, row.payload.size(), due});
  held_payloads_.append(row.payload);
  const size_t bytes = held_payloads_.size() + (held_.size() * (key_.size() + sizeof(row.ts)));
  if (held_.size() > 1 && bytes >= uploader_.storage().tuning.table_bytes / kLongKeysInTable) {
    MakeKeyLong();
  }
  if (long_key_) Release();
}

void RunWriter::MakeKeyLong() { table_ends_ |= !std::exchange(long_key_, true); }

void RunWriter::Release() {
  const Storage& storage = uploader_.storage();
  std::string_view payloads = held_payloads_;
  for (const HeldRow& held : held_) {
    const bool first = newer_ts_ == Timestamp{};
    if (std::exchange(table_ends_, false) ||
        ((first || long_key_) &&
         building_.back().builder.estimated_size() >= storage.tuning.table_bytes) ||
        (first && TakeSeam(held.kind))) {
      if (!first) REACHED("compaction.key_spans_tables");
      building_.push_back({TableBuilder(storage, uploader_.NewId())});
    }
    const RowView row{key_, held.ts, held.kind, payloads.substr(0, held.size)};
    payloads.remove_prefix(held.size);
    building_.back().builder.Add(row);
    building_.back().notes.due |= held.due;
    if (space_ == Space::kRows) {
      Note(row, newer_ts_);
    } else if (!KeepsVersions(space_)) {
      Timestamp& latest = building_.back().notes.latest_deadline;
      latest = std::max(latest, DeadlineOf(row, space_));
    }
    newer_ts_ = row.ts;
  }
  held_.clear();
  held_payloads_.clear();
}

bool RunWriter::TakeSeam(RowKind next) {
  const Table& table = building_.back();
  const size_t table_bytes = uploader_.storage().tuning.table_bytes;
  const bool seam = IsPointer(next) ? table.plain_bytes >= table_bytes / 4
                                    : table.plain_bytes >= table_bytes / 32 &&
                                          table.notes.blob_bytes >= table_bytes;
  if (!seam || seams_ == kMostSeams) return false;
  ++seams_;
  return true;
}

void RunWriter::Note(const RowView& row, Timestamp shadowed_ts) {
  Table& table = building_.back();
  uint64_t weight = row.key.size() + sizeof(row.ts) + row.payload.size();
  table.plain_bytes += weight;
  table.notes.latest_deadline = std::max(table.notes.latest_deadline, row.expires_ts());
  if (IsPointer(row.kind)) {
    table.plain_bytes = 0;
    const BlobPointer pointer = *DecodeBlobPointer(row.body());
    weight += pointer.value_size;
    table.notes.blob_bytes += StoredValueSize(pointer.value_size);
    if (pointer.blob_size < kNotedBlobBytes) {
      table.notes.newest_small_blob = std::max(table.notes.newest_small_blob, pointer.blob.ticket);
    }
  }
  table.sampler.Add(row, weight, row.kind == RowKind::kDelete ? row.ts : shadowed_ts);
}

Task<Status> RunWriter::Advance(size_t open_tables) {
  for (; building_.size() > open_tables; building_.pop_front()) {
    co_await Compress(building_.front(), 0);
    CO_RETURN_IF_ERROR(co_await Upload(building_.front()));
  }
  // Enough that no compressor runs dry.
  if (!building_.empty()) co_await Compress(building_.front(), (2 * compressors_.size()) - 1);
  co_return kOk;
}

Task<> RunWriter::Compress(Table& table, size_t most_unplaced) {
  table.compressing.push_back(RunOn(
      *compressors_[turn_++ % compressors_.size()],
      [drafts = table.builder.TakeDrafts()]() mutable { return CompressAll(std::move(drafts)); }));
  for (; table.compressing.size() > most_unplaced; table.compressing.pop_front()) {
    const std::vector<DraftBlock> drafts = co_await table.compressing.front();
    for (const DraftBlock& draft : drafts) {
      table.builder.Place(draft);
      built_bytes_ += draft.bytes.size();
    }
  }
}

Task<Status> RunWriter::Upload(Table& table) {
  auto [info, bytes] = std::move(table.builder).Finish();
  info.blob_bytes = table.notes.blob_bytes;
  info.newest_small_blob = table.notes.newest_small_blob;
  info.latest_deadline = table.notes.latest_deadline;
  info.due = table.notes.due;
  if (space_ == Space::kRows) {
    uploader_.storage().cache->NoteKeys(TableKeys::Of(info.id, info.first_key, info.last_key));
  }
  info.samples = table.sampler.Take(info, sample_keys_);
  return uploader_.Begin(ObjectKind::kTable, tables_.emplace_back(std::move(info)).id,
                         std::move(bytes));
}

Task<Result<std::vector<TableInfo>>> RunWriter::Finish() {
  Release();
  CO_RETURN_IF_ERROR(co_await Advance(/*open_tables=*/0));
  co_return std::move(tables_);
}

}  // namespace varve
