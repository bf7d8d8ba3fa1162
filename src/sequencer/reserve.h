#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/async.h"
#include "compaction/room.h"
#include "flow/tuning.h"
#include "layers/view_cell.h"
#include "log/batch.h"
#include "sequencer/census.h"
#include "store/filler.h"

namespace varve {

// Holds room in the store for all that must go on once it is full: the log, a flush of ingest, a
// step of compaction, and some deletes. The store counts as full from when the reserve cannot be
// kept whole until it has been rebuilt. Meanwhile jobs take turns to borrow from it, and between
// them it takes back whatever room there is, which is how it measures that room.
class Reserve {
 public:
  // Calls `on_change` when commits that waited may go, and when the room changes.
  Reserve(const ViewCell& views, const Census& census, const Tuning& tuning, Executor& background,
          std::function<void()> on_change);

  bool full() const { return full_; }
  Room room() const;
  // Whether writers are refused for lack of room, or wait for the reserve to grow.
  bool holds_writers() const { return room() == Room::kShort || commits_wait_; }

  void SetFull(bool full);
  // A create of this size has failed for lack of room. Gives it some.
  Task<> MakeRoom(uint64_t bytes);
  // Whether that has just happened, and the reserve could not be made whole again.
  bool lacks_room() const { return full_ && Now() < released_at_ + 2s; }

  // The size of the verdicts that are not yet in ingest.
  void SetUnapplied(uint64_t bytes) { unapplied_bytes_ = bytes; }
  void SetLastSlot(Slot slot);
  // Whether more commits may be judged. They wait while the reserve could not flush them, or
  // is behind with its crumbs.
  bool Covers();
  // Fails with kFull if there is no room for a verdict's mutations.
  Status Admit(const Verdict& verdict);
  // How much of the log's share this many records take, with the rows that are in ingest.
  double LogShareUsed(int64_t records) const;

  // What a step of compaction could borrow, as last measured. kAnyBytes unless the store is full.
  uint64_t step_room() const { return full_ ? step_room_ : kAnyBytes; }
  // Whether compaction would take a step if the store had room.
  void ExpectStep(bool expected) { step_expected_ = expected; }

  // Waits until a job may run, and leaves it room.
  Task<> BeginJob(bool flush);
  // `committed` is the newest checkpoint.
  void EndJob(CheckpointId committed);
  // All that this checkpoint condemns has been deleted.
  void OnSwept(CheckpointId checkpoint);

 private:
  // The parts of the reserve, in bytes.
  struct Shares {
    uint64_t work() const { return log + flush + step; }
    uint64_t all() const { return work() + deletes; }

    uint64_t log = 0;  // With manifests and roots.
    uint64_t flush = 0;
    uint64_t step = 0;
    uint64_t deletes = 0;
  };

  Shares shares() const;
  size_t WantedCrumbs() const;
  Task<> LendCrumbs(size_t count);
  // The filler that stays while a job borrows the rest.
  uint64_t KeptBeside(bool flush) const;
  // The filler that must fit before the store has room again.
  uint64_t EnoughBytes() const;
  // Starts a search for spare room if one is due, and ends one that has found it.
  Task<> SeekSpareRoom();
  Task<> EndSearch();
  void NoteRoomLeft();
  Task<> Run();
  // These return when the store becomes full, and when it no longer is.
  Task<> KeepWhole();
  Task<> Rebuild();
  // Waits for the jobs to end, and gives true if instead they do nothing for this long.
  Task<bool> JobHangs(Duration patience);
  // Ends the fill if there is room, or else leaves the job what it had borrowed.
  Task<> MeasureBesideJob();
  // Takes what room there is, and says whether that was enough for writes to go on.
  Task<Result<bool>> TakeRoom();
  // Adds some of what is missing.
  Task<Status> Grow(uint64_t missing, bool hurried);
  uint64_t PieceBytes() const;

  const ViewCell& views_;
  const Census& census_;
  const Tuning& tuning_;
  Executor& background_;
  std::function<void()> on_change_;
  Filler filler_;
  bool full_;
  bool uploads_fail_ = false;
  bool ran_short_ = full_;
  // A leader that has run short takes only steps that fit in the reserve. When a blob is too large
  // for those, it tries to hold this much more for a moment, to learn that room is ample again.
  uint64_t sought_bytes_ = 0;
  Instant seek_at_ = kLongAgo;
  Duration seek_pause_{};
  Slot last_slot_;
  size_t records_with_crumbs_ = 0;  // This leader's, since the log was long enough for them.
  size_t most_crumbs_ = 0;
  bool listed_ = false;
  uint64_t unapplied_bytes_ = 0;
  bool commits_wait_ = false;
  // Commits have waited lately, so filler must not go at the pace of background uploads.
  bool hurried_ = false;
  Duration piece_time_ = 1us;       // How long the last uploads took, divided by their number.
  uint64_t room_left_ = kAnyBytes;  // In a full store, with the filler.
  uint64_t delete_allowance_ = 0;
  // What deletes may take beyond that. It is renewed once the horizon has passed the last to use
  // it.
  uint64_t overdraft_ = tuning_.reserve_bytes / 4;
  Timestamp overdrawn_ts_;
  uint64_t shortages_ = 0;
  Instant released_at_ = kLongAgo;

  size_t jobs_ = 0;
  uint64_t step_room_ = 0;
  bool step_expected_ = false;
  bool job_ended_full_ = false;  // Since the store last had room.
  // The room has been measured since the last job.
  bool measured_ = false;
  CheckpointId committed_;
  CheckpointId swept_;
  Instant busy_at_ = kLongAgo;  // When a job or a sweep last ended.

  // The adopted checkpoint's, which is too dear to work out for every batch.
  mutable std::optional<std::pair<CheckpointId, Extent>> extent_;

  Signal wake_;
  Signal turn_;
  TaskScope tasks_;
};

}  // namespace varve
