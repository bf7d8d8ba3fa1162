#include "compaction/write_part.h"

#include <algorithm>

#include "base/async.h"
#include "compaction/rewriter.h"
#include "layers/check_format.h"
#include "table/merging_cursor.h"
#include "table/read_ahead_pool.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter part_bytes("compaction_part_bytes",
                   "Bytes of tables that this node wrote as one of several parts of a step");

// A part reads an eighth of this ahead, in all its sources together.
constexpr size_t kPoolAsIfForCacheOf = 384 * kMiB;

// The rows of a source that has an end.
class BoundedCursor final : public RowCursor {
 public:
  BoundedCursor(std::unique_ptr<RowCursor> rows, std::string end)
      : end_(std::move(end)), rows_(std::move(rows)) {
    Follow();
  }

  Task<Status> Load() override {
    CO_RETURN_IF_ERROR(co_await rows_->Load());
    Follow();
    co_return kOk;
  }

  void SkipTo(Timestamp ts) override {
    rows_->SkipTo(ts);
    Follow();
  }

 private:
  void Follow() {
    if (rows_->waiting()) {
      state_ = State::kWaiting;
    } else if (rows_->done() || rows_->row().key >= end_) {
      state_ = State::kDone;
    } else {
      state_ = State::kOnRow;
      row_ = rows_->row();
    }
  }

  std::string end_;
  std::unique_ptr<RowCursor> rows_;
};

std::unique_ptr<RowCursor> RowsOf(const Storage& storage, const Part::Source& source) {
  auto rows = NewRunCursor(storage, source.tables, {source.first_key},
                           {.stop_key = source.end_key, .lead_bytes = storage.tuning.page_bytes});
  if (!source.end_key) return rows;
  return std::make_unique<BoundedCursor>(std::move(rows), *source.end_key);
}

}  // namespace

Task<Result<std::vector<TableInfo>>> WritePart(Rewriter& rewriter, const Part& part) {
  const Checkpoint& base = *rewriter.job().base;
  // Not the node's, which would leave its clients' scans no room.
  ReadAheadPool pool(kPoolAsIfForCacheOf);
  Storage storage = base.storage();
  storage.read_ahead = &pool;
  std::vector<std::unique_ptr<RowCursor>> cursors;
  cursors.reserve(part.sources.size());
  for (const Part::Source& source : part.sources) cursors.push_back(RowsOf(storage, source));
  RowFilter filter;
  if (part.drops != Part::Drops::kNothing) {
    filter = {part.space, base.manifest().cut.state, part.drops == Part::Drops::kDeadRows};
  }
  co_return co_await rewriter.Write(
      {part.space, NewMergingCursor(std::move(cursors)), std::move(filter), part.kept});
}

Task<Result<WrittenPart>> FillOrder(Storage storage, PartOrder order,
                                    std::shared_ptr<const Steering> steering, LocalTerms terms) {
  storage.tuning.table_bytes = order.table_bytes;
  Manifest manifest{.cut = {.state = std::move(order.state)}, .ranges = std::move(order.ranges)};
  Rewriter rewriter({.base = std::make_shared<const Checkpoint>(storage, std::move(manifest)),
                     .ticket = order.ticket,
                     .cancelled = {steering, &steering->cancelled},
                     .bytes_per_second = {steering, &steering->bytes_per_second},
                     .upload_lane = Lane::kCompaction,
                     .retry = terms.retry},
                    storage.tuning, terms.draining);
  WrittenPart written;
  CO_ASSIGN_OR_RETURN(written.tables, co_await WritePart(rewriter, order.part));
  CO_ASSIGN_OR_RETURN(written.blobs, co_await rewriter.Finish(part_bytes));
  for (const auto& [hash, key] : rewriter.sample_keys()) written.sample_keys.push_back({hash, key});
  // Their order in the map differs from one process to the next.
  std::ranges::sort(written.sample_keys, {}, &WrittenPart::SampleKey::hash);
  co_return written;
}

Status CheckOrder(const PartOrder& order) {
  RETURN_IF_ERROR(CheckFormat(order.state.format));
  if (order.table_bytes == 0 || order.table_bytes > kGiB || !IsSound(order.state)) {
    return Error{ErrorCode::kCorrupt, "an order has an impossible setting"};
  }
  Tree inputs;
  for (const Part::Source& source : order.part.sources) inputs.row_runs.push_back({source.tables});
  inputs.row_runs.push_back({order.part.kept});
  return CheckTables(inputs, "an order");
}

Task<Status> CheckWritten(const Storage& storage, const PartOrder& order,
                          const WrittenPart& written) {
  std::vector<std::string> names;
  Run run{order.part.kept};
  for (const TableInfo& table : written.tables) {
    if (table.id.ticket != order.ticket || !order.part.Covers(table.first_key) ||
        !order.part.Covers(table.last_key)) {
      co_return Error{ErrorCode::kCorrupt, "it wrote a table that was not ordered"};
    }
    names.push_back(ObjectName(ObjectKind::kTable, table.id));
    run.tables.push_back(table);
  }
  std::ranges::sort(run.tables, Precedes);
  CO_RETURN_IF_ERROR(CheckTables({.row_runs = {std::move(run)}}, "its reply"));
  for (const BlobEdit& edit : written.blobs) {
    if (edit.live_change > 0) names.push_back(ObjectName(ObjectKind::kBlob, edit.blob.id));
  }
  if (PLANTED_BUG("owners_tables_not_looked_for")) co_return kOk;
  std::vector<Future<Result<bool>>> looks;
  looks.reserve(names.size());
  for (const std::string& name : names) looks.push_back(storage.store->Exists(name, Lane::kBulk));
  for (size_t look = 0; look < looks.size(); ++look) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await looks[look]);
    if (!exists) co_return MakeError(ErrorCode::kNotFound, "the store lacks its {}", names[look]);
  }
  co_return kOk;
}

}  // namespace varve
