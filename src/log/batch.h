// A group commit. It holds only unconditional results, so applying one needs no judgement (W1).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/optional_fields.h"
#include "base/result.h"
#include "layers/manifest.h"
#include "log/receipt.h"
#include "log/record.h"
#include "table/row.h"

namespace varve {

// It owns nothing, since every node decodes every one: whoever makes a batch keeps its bytes alive.
struct Mutation {
  Space space = Space::kRows;
  std::string_view key;
  RowKind kind = RowKind::kDelete;
  std::string_view payload;

  RowView At(Timestamp ts) const { return {key, ts, kind, payload}; }
};

struct WriteId {
  uint64_t origin = 0;  // Drawn anew each time a node starts.
  uint64_t sequence = 0;
};

// The leader's answer to one command. Refusals are logged too, since one may rest on a write that
// a seal then leaves out (W2).
struct Verdict {
  WriteId id;
  std::optional<Error> refusal;
  Receipt receipt;
  absl::InlinedVector<Mutation, 1> mutations;  // At `receipt.ts`.
};

// How the log stood when a batch was closed.
struct Standing {
  // Just the batches up to this had been confirmed.
  Timestamp confirmed_ts;
  // A panel may confirm this one before its record has landed (H2).
  bool may_precede_record = false;
};

struct Batch {
  // No later commit, in any epoch, is at or below this (F6).
  ClusterTime closed;
  std::vector<Verdict> verdicts;
  // The whole new state, if it changed.
  std::optional<ClusterState> state;
  // Commits a checkpoint, whose manifest is already durable.
  std::optional<CheckpointRef> checkpoint;
  // Ends the ingest generation, after this batch.
  bool cut = false;
  // The timeline's last span holds up to here (F9).
  Timestamp dated_ts;
  OptionalFields optional_fields;
  // For a successor to date it by. None while other clocks dispute the leader's.
  std::optional<Stamping> stamping;
  // Of earlier batches, since the last one was closed.
  std::vector<LateConfirmation> confirmed_late;
  // Unset in 0.4.0 and earlier, where the batch's record says as much.
  std::optional<Standing> standing;
};

// Whether a leader could have written this batch next after one that closed `closed_before`.
bool CanFollow(const Batch& batch, Timestamp closed_before);

// The batch that ends in the record at `position`. Fails with kCorrupt, or as CheckFormat does.
Result<Batch> DecodeBatch(const Bytes& encoded, LogPosition position);

// A record that only moves the slot on, for a node that has applied all its batches ahead of it.
struct AbridgedRecord {
  Record record;
  Timestamp closed;  // Of its last batch.
};
// `record` must hold only whole batches. All that stays of them is what waits for a record (H3).
AbridgedRecord Abridge(Record record);

// The rows that the batch writes in one space, oldest first.
std::vector<RowView> RowsOf(const Batch& batch, Space space);

// Turns the log's records, in order, back into batches.
class BatchAssembler {
 public:
  // The batches that `record` completes. They are valid until the next call. Fails as DecodeBatch
  // does.
  Result<std::vector<Batch>> Add(const Record& record);
  // Whether the next record begins a batch.
  bool between_batches() const { return earlier_parts_.empty(); }

 private:
  std::string earlier_parts_;
  std::vector<Bytes> encoded_;
};

}  // namespace varve
