#pragma once

#include <deque>
#include <memory>

#include "base/async.h"
#include "compaction/jobs.h"
#include "layers/checkpoint.h"
#include "log/root_writer.h"
#include "sequencer/census.h"
#include "sequencer/reserve.h"

namespace varve {

// Retires checkpoints: it writes a root for each new one, waits for nodes to let go of the old
// ones, and deletes what only those needed. All that it deletes was condemned by a checkpoint that
// its own leader applied (G1), so it does no harm after that leader is deposed.
class Collector {
 public:
  // Sweeps run on `executor`.
  Collector(RootWriter roots, const Census& census, Reserve& reserve, Executor& executor,
            Epoch epoch, Duration patience);

  // Takes each committed checkpoint in turn, and a confirmed slot at or after the one that
  // committed it.
  void Add(CheckpointPtr checkpoint, Slot confirmed);

  // Ready once the store has nothing that this checkpoint condemns, and no record up to `cut`,
  // which is its own or an earlier one. Fails with kNotYet while a clone holds the store.
  Future<Status> CollectAllBefore(CheckpointId checkpoint, Slot cut);

 private:
  struct Demand {
    CheckpointId checkpoint;
    Slot cut;
    Promise<Status> done;
  };

  // A known node that was left behind may await a verdict in the log after this slot (W7).
  struct Reprieve {
    Slot after;
    Instant until;
  };

  struct Committed {
    CheckpointPtr checkpoint;
    Slot confirmed;
    Instant at;
  };

  Task<> RootLoop();
  Task<> SweepLoop();
  // Whether a collection by the oldest checkpoint that is kept, and of the log up to there, would.
  bool MeetsDemand(Slot last) const;
  // That collection. While a clone holds the store, it pauses and then fails with kNotYet.
  Task<Status> CollectUpTo(Slot last, std::shared_ptr<CollectionMark> mark);
  // Apart from other sweeps, since an earlier release may have left millions of roots.
  Task<> RootSweepLoop();
  // Whether every node has let go of the checkpoints before this one, or has had long enough to.
  // Those end at slot `from`.
  bool MovesOn(Slot from, const Committed& committed);
  // Forgets the checkpoints that no node needs any more, but none that the newest root needs.
  void Retire();

  RootWriter roots_;
  const Census& census_;
  Reserve& reserve_;
  Executor& executor_;
  Epoch epoch_;
  Duration patience_;
  std::deque<Committed> kept_;
  std::optional<CheckpointId> rooted_;
  Slot last_needless_;  // Of the log.
  // The newest that is known to be durable, and the newest that was when the last sweep began.
  int64_t milestone_ = 1;
  int64_t swept_milestone_ = 1;
  // Whether the checkpoints from before this epoch no longer need to be kept for any node.
  bool inherited_retired_ = false;
  Signal added_;
  Signal root_written_;
  Signal swept_;
  std::deque<Reprieve> reprieves_;
  std::optional<Demand> demand_;
  bool held_ = false;  // By a clone, at the last try.
  TaskScope tasks_;
};

}  // namespace varve
