#pragma once

#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "compaction/blob_ledger.h"
#include "compaction/jobs.h"
#include "compaction/run_writer.h"

namespace varve {

// Stands before a RunWriter, and changes where some rows' values are (B3). Those in draining blobs
// go to new blobs, as do large ones that are inline, and small ones in blobs go into their rows. A
// row keeps its key, timestamp and header.
class ValueMover {
 public:
  ValueMover(Uploader& uploader, BlobLedger& ledger, const std::vector<BlobInfo>& blobs,
             UnreadableValue unreadable);

  // A pointer states its blob's size, so from the first row whose value is to move, rows are held
  // until the new blob is built.
  Status Add(const RowView& row, RunWriter& writer);

  // Whether the rows held are enough for a blob.
  bool full() const;
  // Moves the values, and passes the held rows on.
  Task<Status> Release(RunWriter& writer);

 private:
  enum class Move : uint8_t { kNone, kIntoRow, kToNewBlob, kInLaterStep };

  struct HeldRow {
    std::string key;
    Timestamp ts;
    RowKind kind = RowKind::kDelete;
    std::string header;
    std::string body;
    Move move = Move::kNone;

    bool moves() const { return move == Move::kIntoRow || move == Move::kToNewBlob; }
  };

  // Counts the bytes of a value that is to move.
  Result<Move> Choose(const RowView& row);
  // Leaves each moving row holding its value.
  Task<Status> Fetch();
  Task<Status> Repack();

  Uploader& uploader_;
  BlobLedger& ledger_;
  const StorageTuning& tuning_;
  const UnreadableValue unreadable_;
  absl::flat_hash_set<ObjectId> draining_;
  uint64_t repacked_bytes_ = 0;
  Duration fetched_for_{};

  std::vector<HeldRow> held_;
  uint64_t held_bytes_ = 0;
  uint64_t moving_bytes_ = 0;
};

}  // namespace varve
