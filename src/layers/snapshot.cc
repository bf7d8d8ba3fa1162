// Reads of one key's value. scan.cc has the reads that take a cursor.
#include "layers/snapshot.h"

#include <algorithm>
#include <ranges>

#include "base/hooks.h"
#include "table/blob.h"
#include "table/blob_format.h"
#include "table/block.h"
#include "table/lookup.h"

namespace varve {

Result<Snapshot> Snapshot::At(ViewPtr view, Timestamp ts) {
  if (ts < view->horizon()) return TooOld(ts, view->horizon());
  if (ts > view->applied_ts()) {
    return MakeError(ErrorCode::kNotYet, "timestamp {} is after the newest applied here, {}", ts,
                     view->applied_ts());
  }
  return Snapshot(std::move(view), ts);
}

// Each layer's rows of a key are newer than the next layer's, so the first row found is the answer.
Task<Result<std::optional<Version>>> Snapshot::Find(Space space, std::string_view key) const {
  for (const auto& generation : view_->generations | std::views::reverse) {
    if (generation->after_ts() >= ts_) continue;
    if (const std::optional<RowView> row = generation->Find(space, key, ts_)) {
      co_return Version{row->ts, row->kind, Bytes::Copy(row->payload)};
    }
  }

  Cache& cache = *view_->checkpoint->storage().cache;
  Lookup lookup(key, ts_);
  for (const Run& run : view_->checkpoint->manifest().tree.runs(space)) {
    lookup.Start(run.tables);
    while (const std::optional<Piece>& wanted = lookup.wanted()) {
      std::optional<Bytes> block = cache.Find(*wanted);
      if (!block) {
        Result<Bytes> loaded = co_await cache.Load(*wanted, Block::Decode);
        if (loaded.Is(ErrorCode::kNotFound)) {
          PROBE("snapshot.table_missing");
          if (PLANTED_BUG("missing_table_is_absent")) break;
        }
        CO_ASSIGN_OR_RETURN(block, std::move(loaded));
      }
      CO_RETURN_IF_ERROR(lookup.Feed(*block));
    }
    if (lookup.found()) break;
  }
  co_return std::move(lookup.found());
}

Task<Result<Entry>> Snapshot::Get(std::string_view key, ValueRange part) const {
  CO_ASSIGN_OR_RETURN(const std::optional<Version> row, co_await Find(Space::kRows, key));
  if (!row || row->kind == RowKind::kDelete) co_return Entry{};
  if (row->kind == RowKind::kInline) {
    const uint64_t size = row->payload.size();
    co_return Entry{row->ts, row->payload.Slice(std::min(part.offset, size), part.size), size};
  }

  CO_ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row->payload.view()));
  Entry entry{.version = row->ts, .value_size = pointer.value_size};
  if (part.size > 0 && part.offset < pointer.value_size) {
    transfer_bytes_ += std::min(part.size, pointer.value_size - part.offset);
    CO_ASSIGN_OR_RETURN(entry.value, co_await ReadBlobValue(view_->checkpoint->storage(), pointer,
                                                            part.offset, part.size));
  }
  co_return entry;
}

}  // namespace varve
