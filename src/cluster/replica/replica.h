#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/async.h"
#include "cluster/replica/early_batches.h"
#include "cluster/replica/environment.h"
#include "cluster/replica/proofs.h"
#include "flow/tuning.h"
#include "layers/gap_finder.h"
#include "layers/index/ingest_entries.h"
#include "layers/view_cell.h"
#include "log/batch.h"
#include "log/tailer.h"

namespace varve {

// A node's copy of the data, on the leader as on a follower: it applies confirmed records to
// ingest, picks up checkpoints, prunes, and publishes each result as a View.
class Replica {
 public:
  struct Handlers {
    // Runs before a View takes on a time from the log.
    std::function<void(ClusterTime)> on_stamp;
    // The rest run after the View that shows their event has been published.
    std::function<void(const std::vector<Verdict>&)> on_verdicts;
    std::function<void()> on_new_epoch;
    // Records were passed over by a jump to a checkpoint, so their verdicts will never be seen.
    std::function<void()> on_skip;
    // After a cut or a pickup.
    std::function<void()> on_layers_changed;
  };

  Replica(const NodeEnvironment& environment, const Tuning& tuning, ViewCell& views, Roots& roots,
          Handlers handlers);

  // Adopts the newest root's checkpoint, jumping ahead in the log if need be. The first call gives
  // the node its first View. Not for a leader, whose position must not move under it.
  Task<Status> LoadNewestRoot();
  // Adopts the checkpoint that the log has committed. Neither waits to warm the checkpoint, since
  // the node applies no records meanwhile.
  Task<Status> LoadCommitted();
  // Whether the node is a follower, so that it may do the same when a reader misses an object.
  void SetFollowing(bool following);

  // Spares the pickup of this checkpoint from reading its manifest back.
  void Prepare(CheckpointPtr checkpoint) { prepared_ = std::move(checkpoint); }

  // Takes a batch that the leader's panel has confirmed, and applies it as soon as all before it
  // have been. Fails if no leader could have made it.
  Status OfferHeld(HeldBatch batch);

  // Adds to ingest the rows of a record that every later leader will take on, a few in each turn.
  // No View shows them until the record is applied, which is then quick (F14). It may do nothing.
  // Await one call before making the next.
  Task<> Stage(Record record);

  Tailer& tailer() { return tailer_; }
  // The newest View, with any changes that await the next one.
  const View& view() const { return view_; }
  Slot applied_slot() const { return applied_slot_; }
  // The last batch of the records up to that slot. The View may have later ones (H2).
  Timestamp recorded_ts() const { return recorded_ts_; }
  // True while the committed checkpoint cannot be loaded.
  bool pickup_failing() const { return pickup_failing_; }
  // True while ingest must not grow until a pickup prunes it (W7).
  bool full() const;
  // The room that is left in ingest. Pushes that wait for a jump to a checkpoint may use it.
  size_t spare_ingest() const;
  // The oldest checkpoint that any reader still holds.
  CheckpointId OldestHeld();

  // Publishes a fresher View once the proof's slot has been applied.
  void Prove(const Proof& proof);

  void SetOwnDate(OwnDate date);

  // These changes appear with the next record, or on Publish.
  void SetPromise(Freshness::Promise promise) { view_.freshness.Lease(promise); }
  void ServeUntil(Instant until);
  void SetClock(Epoch epoch, ClusterTime time, Instant at, Duration slack = {},
                Duration delay = {});
  void SetLeading(bool leading);
  void SetDamage(std::optional<Error> damage);
  void Publish();

 private:
  struct Rooted {
    Root root;
    CheckpointPtr checkpoint;  // Null if the View's is as new.
  };

  Status Apply(const Record& record, Instant read_at);
  // Fails if the start leaves out a batch that has been applied. Notes any loss that it names.
  Status EndEpoch(const Record& start);
  // Applies the held batches whose turn has come.
  Status ApplyHeld();
  // The newest undated batch that ends at or before this slot.
  Timestamp ClosedBy(Slot slot) const;
  // `end` is the record in which the batch ends. Nothing is published.
  void ApplyBatch(Batch& batch, LogPosition end, Instant read_at);
  // Adds those of the rows, which are oldest first, that ingest does not have yet.
  void Ingest(Space space, std::span<const RowView> rows);
  bool MayStage(const Record& record) const;
  void NoteLateness(const Batch& batch, Epoch epoch, Instant read_at);
  void NoteUndated(Batch& batch, LogPosition end, Instant read_at, bool changes_rows);
  // Tells the handlers of a batch that has been published.
  void Report(const Batch& batch) const;
  void StartGeneration(std::shared_ptr<const Cut> cut);

  Task<> PickupLoop();
  Task<> RescueLoop();
  Task<Status> Rescue(Misses::Miss miss);
  Future<Result<CheckpointPtr>> Load(CheckpointRef ref, bool warm);
  Task<Result<Rooted>> LoadNewest();
  Status MoveTo(const CheckpointPtr& checkpoint, const Root& root);
  Status Adopt(const CheckpointPtr& checkpoint);
  // Goes on after the checkpoint's cut, in the log alone.
  void SkipRecords(const Cut& cut, const Root& root);
  void Jump(const CheckpointPtr& checkpoint, const Root& root);
  void Prune(CheckpointPtr checkpoint, size_t covered_generations);

  const NodeEnvironment& environment_;
  const Tuning& tuning_;
  ViewCell& views_;
  Roots& roots_;
  Handlers handlers_;

  View view_;
  Generation* open_generation_ = nullptr;
  Slot applied_slot_;
  Timestamp recorded_ts_;
  struct {
    Timestamp ts;  // Ingest has all rows up to this, even if they are not applied.
    Slot slot;     // The record after this one may be staged too.
  } staged_;
  EarlyBatches early_{tuning_.queue_bytes};
  BatchAssembler assembler_;
  // What the first record of the batch that is being assembled said was confirmed.
  std::optional<Slot> confirmed_at_close_;
  Proofs proofs_;
  Tailer tailer_;
  GapFinder gap_finder_;
  IngestIndexer indexer_{views_, *environment_.flush};

  CheckpointPtr prepared_;
  std::deque<std::pair<CheckpointId, std::weak_ptr<const Checkpoint>>> adopted_;
  bool pickup_failing_ = false;
  bool following_ = false;
  Signal committed_;
  Signal role_changed_;
  TaskScope tasks_;
};

}  // namespace varve
