#pragma once

#include <deque>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "compaction/range_cuts.h"
#include "compaction/row_sampler.h"
#include "compaction/uploader.h"
#include "layers/space.h"
#include "table/table_builder.h"

namespace varve {

// Cuts sorted rows into the tables of a run, notes what compaction needs to know of each, and
// uploads them.
class RunWriter {
 public:
  // `compressors` take turns at its blocks. With none, the caller's executor does the work. It
  // leaves gaps in the run for the `kept` tables, which are in order and each hold one key. Tables
  // end where `ranges` do.
  RunWriter(Uploader& uploader, Space space, std::vector<Executor*> compressors,
            std::span<const TableInfo> kept, std::span<const OwnedRange> ranges);

  // Rows come by key, then newest first. A pointer must be well formed. `due` marks the row's
  // table.
  void Add(const RowView& row, bool due = false);

  // Call this often: rows are compressed, and full tables uploaded, only then.
  Task<Status> Advance() { return Advance(/*open_tables=*/1); }
  // The size of the blocks that have been compressed since the last call.
  uint64_t TakeBuiltBytes() { return std::exchange(built_bytes_, 0); }
  // The tables are durable only once the uploader has finished.
  Task<Result<std::vector<TableInfo>>> Finish();
  SampleKeys& sample_keys() { return sample_keys_; }

 private:
  struct Table {
    TableBuilder builder;
    TableInfo notes;
    RowSampler sampler;
    uint64_t plain_bytes = 0;  // Of the rows since the last pointer.
    std::deque<Future<std::vector<DraftBlock>>> compressing;
  };

  struct HeldRow {
    Timestamp ts;
    RowKind kind = RowKind::kDelete;
    size_t size = 0;
    bool due = false;
  };

  // A long key has tables to itself, so that it can have many.
  void MakeKeyLong();
  // Puts the rows that are held in tables.
  void Release();
  // Whether to end the table early, where a stretch of pointers meets one of other rows. Pointers
  // are rewritten often, to free or move their values, and that is cheap if they lie apart.
  bool TakeSeam(RowKind next);
  void Note(const RowView& row, Timestamp shadowed_ts);
  Task<Status> Advance(size_t open_tables);
  Task<> Compress(Table& table, size_t most_unplaced);
  Task<Status> Upload(Table& table);

  Uploader& uploader_;
  Space space_;
  std::vector<Executor*> compressors_;
  std::span<const TableInfo> kept_;  // Those that no row has passed.
  RangeCuts cuts_;
  size_t turn_ = 0;
  std::deque<Table> building_;  // All but the last are full.
  // The newest key's rows are held until it ends, or proves long.
  std::string key_;
  std::vector<HeldRow> held_;
  std::string held_payloads_;
  Timestamp newer_ts_;  // Of the last row of `key_` that is in a table, or zero.
  bool long_key_ = false;
  bool table_ends_ = true;  // Before the next row that is released.
  size_t seams_ = 0;
  uint64_t built_bytes_ = 0;
  std::vector<TableInfo> tables_;
  SampleKeys sample_keys_;
};

}  // namespace varve
