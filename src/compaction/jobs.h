// The leader's bulk work. Jobs run on background executors, yield often, and change nothing that a
// reader can see: the checkpointer commits their results. A flush and a compaction may run at once,
// but never two of a kind.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "base/task.h"
#include "compaction/room.h"
#include "compaction/tree_edit.h"
#include "compaction/write_part.h"
#include "flow/budget.h"
#include "layers/checkpoint.h"
#include "layers/generation.h"
#include "log/collect.h"

namespace varve {

// What becomes of a value that a job means to move, and cannot read.
enum class UnreadableValue : uint8_t {
  kStays,  // A leader must go on compacting.
  kFailsTheJob,
};

struct Job {
  // Has the node at this peer address write a part. Gives nothing, in bounded time, if it does not.
  using Delegate = std::function<Future<std::optional<WrittenPart>>(
      std::string owner, PartOrder, std::shared_ptr<const Steering>)>;

  // The newest committed checkpoint when the job began.
  std::shared_ptr<const Checkpoint> base;
  // For everything that the job uploads.
  Timestamp ticket;
  // Set when nobody wants the result any more.
  std::shared_ptr<const std::atomic<bool>> cancelled;
  // The budget's rate, as it changes. Null for no limit.
  std::shared_ptr<const std::atomic<double>> bytes_per_second;
  // Other executors, to share the compression of its tables.
  std::vector<Executor*> compressors;
  Lane upload_lane = Lane::kBulk;
  Room room = Room::kAmple;
  // What a compaction should write at most. If no step is so small, it tries the smallest.
  uint64_t most_bytes = kAnyBytes;
  // For a flush, the new samples of a compaction that has ended and is not yet in its base.
  std::vector<std::string> coming_sample_keys;
  // What a compaction is for. If that has no backlog, and there is no limit on its bytes, it does
  // the first chore that has.
  Chore chore = Chore::kMerge;
  // The last such job failed, so reading its input again is no sign of progress.
  bool retry = false;
  UnreadableValue unreadable_value = UnreadableValue::kStays;
  // Other executors, for the parts of a compaction. With none it writes them all itself, in turn.
  std::vector<Executor*> part_threads;
  Delegate delegate;  // May be null.
};

// Writes sealed generations (oldest first, contiguous from the base's cut up to `cut`) as tables.
Task<Result<TreeEdit>> Flush(Job job, std::vector<std::shared_ptr<const Generation>> sealed,
                             Cut cut);
// The same, for rows of one space that come from elsewhere.
Task<Result<TreeEdit>> FlushRows(Job job, Space space, std::unique_ptr<RowCursor> rows, Cut cut);

// What Compact has to do: runs to merge, much history below the horizons to drop, blobs to drain.
Backlog BacklogOf(const Checkpoint& checkpoint, Room room = Room::kAmple);
inline bool NeedsCompaction(const Checkpoint& checkpoint) { return !BacklogOf(checkpoint).empty(); }
// Whether flushes should wait, because reads already cross too many runs. Implies NeedsCompaction.
bool CompactionIsBehind(const Checkpoint& checkpoint);
// One bounded step of compaction, at the horizons of the base's cut.
Task<Result<TreeEdit>> Compact(Job job);
// Whether a pass over the tables has ended with blobs still draining, because some of their values
// could not be read. Compact does not choose those again until an edit has set `stop_draining`.
bool DrainHasStalled(const Checkpoint& checkpoint);

// What a backup store's voucher for this manifest is named after. Sweep spares it, but release
// 0.3.0 takes it for a spent delta, and so deletes it before it writes the next root.
CheckpointRef VoucherOf(CheckpointRef manifest);

// Deletes the tables, blobs and manifests that this committed checkpoint condemns: those that
// neither it nor any later one can use. A root must already name it, or a later one.
// `last_swept`, if given, spares the next sweep from loading this one's manifest. Unless it is
// `thorough`, it may leave some uploads that were never used to later sweeps.
Task<Status> Sweep(std::shared_ptr<const Checkpoint> oldest_kept, Manifest* last_swept = nullptr,
                   bool thorough = false);

// How far one leader's collections have come.
struct CollectionMark {
  Manifest swept;
  LogMark log;
  bool thorough = false;  // The next one lists everything.
};

// Sweep, and then CollectLog. Both delete all that they can before they report a failure.
Task<Status> Collect(std::shared_ptr<const Checkpoint> oldest_kept, Epoch own, Slot last,
                     std::shared_ptr<CollectionMark> mark);

}  // namespace varve
