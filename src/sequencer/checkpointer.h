#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "base/async.h"
#include "compaction/index/index_jobs.h"
#include "compaction/jobs.h"
#include "compaction/range_plan.h"
#include "compaction/setbacks.h"
#include "flow/budget.h"
#include "flow/tuning.h"
#include "layers/view_cell.h"
#include "sequencer/reserve.h"

namespace varve {

// Turns sealed generations and compactions into a chain of checkpoints, each made from the last
// committed one.
class Checkpointer {
 public:
  struct Options {
    Executor* flush = nullptr;
    Executor* compaction = nullptr;
    // The parts of compactions run on these. Jobs compress there too while generations fill faster
    // than `hurry_bytes_per_second`.
    std::vector<Executor*> compressors;
    Job::Delegate delegate;
    const Tuning* tuning = nullptr;
    Reserve* reserve = nullptr;
    // A client may be waiting for a checkpoint that reaches this far.
    std::function<Timestamp()> awaited_ts;
    std::function<RangeGoal()> range_goal;
    // Has the log commit a checkpoint whose manifest is durable.
    std::function<void(CheckpointPtr)> announce;
    // Told of the checkpoint that the epoch began with, and of each later one once it is committed.
    std::function<void(CheckpointPtr)> on_committed;
    // Told of the budget several times a second.
    std::function<void(const Allowance&)> on_allowance;
  };

  Checkpointer(const ViewCell& views, Options options);
  ~Checkpointer();

  // Call after each cut and each pickup, and when the reserve changes.
  void Wake();

  using Work = std::function<Task<Result<TreeEdit>>(Job)>;
  // Runs it in the place of the next purge that compaction would choose, and commits its result. It
  // replaces any other that has yet to begin.
  Future<Status> RunErrand(Work work);
  // The last that has been committed. Null until this leader has adopted that.
  const CheckpointPtr& base() const { return base_; }

 private:
  struct Errand {
    Work work;
    Promise<Status> done;
  };

  Task<> Begin();
  // Flushes and the steps of building indexes take turns.
  Task<> FlushLoop();
  bool FlushIsDue() const;
  Task<Status> FlushSealed();
  bool BuildIsDue() const;
  Task<Status> TakeBuildStep();
  IndexTools index_tools() const { return {jobs_views_, options_.compressors, accepts_losses_}; }
  Task<> CompactLoop();
  // Whether merges go before flushes and all other chores. In a full store they do not, since they
  // free the least.
  bool MergesAreUrgent() const;
  void ForecastStep(const Backlog& backlog, const Backlog& with_room);
  Task<> TakeStep(Chore chore, Outlook outlook);
  // Now and then has CompactLoop free the blobs of a stalled drain to be chosen again.
  Task<> RedrainLoop();
  // Runs a job that the reserve has begun, and commits its result, with a new cut if one is given.
  Task<Status> RunJob(Executor& executor, Work work, std::shared_ptr<const Cut> cut);
  // Finds what has overwritten a compaction's new samples since its base, in ingest or in new runs.
  Task<> CatchUpSamples(TreeEdit& edit);
  // Commits a checkpoint that condemns what a failed job has uploaded.
  Task<> Abandon(Timestamp ticket);
  Task<> Commit(TreeEdit edit, std::shared_ptr<const Cut> cut);
  Task<> Publish(Manifest manifest);
  // Whether the next checkpoint may extend the chain of this delta.
  bool BuildsOn(CheckpointRef delta) const;
  // Reads it back, and gives up its chain if it is lost or damaged. Gives its size.
  Task<Result<size_t>> CheckDelta(CheckpointRef delta);
  // Checks each delta of the chain in turn, since no running node reads one twice.
  Task<> ReadBackLoop();
  // Keeps telling the jobs and the store the budget's rate.
  Task<> PaceLoop();
  Demand MeasureDemand() const;

  const ViewCell& views_;
  // The same, as of the last cut or pickup. Jobs may outlive the node, and so cannot use that.
  const std::shared_ptr<ViewCell> jobs_views_ = std::make_shared<ViewCell>();
  Options options_;
  // Of its manifests. A new one starts a new chain.
  uint64_t nonce_ = Executor::Current().Random();
  CheckpointPtr base_;
  std::multiset<Timestamp> open_tickets_;
  // As of the newest flush.
  double fill_bytes_per_second_ = 0;
  double blob_bytes_per_second_ = 0;
  std::optional<Instant> flushing_since_;
  Instant build_at_ = kLongAgo;  // No sooner, after a step has failed.
  std::shared_ptr<std::atomic<bool>> accepts_losses_ = std::make_shared<std::atomic<bool>>(false);
  Budget budget_{*options_.tuning};
  bool at_rest_ = true;  // Compaction has nothing to do.
  bool publishing_ = false;
  Setbacks setbacks_;
  // The edit of a compaction that has ended, until it is in `base_`. Flushes mark its samples too.
  TreeEdit* coming_ = nullptr;
  bool redrain_wanted_ = false;
  std::optional<Errand> errand_;
  std::shared_ptr<std::atomic<bool>> cancelled_ = std::make_shared<std::atomic<bool>>(false);
  std::shared_ptr<std::atomic<double>> bytes_per_second_ = std::make_shared<std::atomic<double>>();
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace varve
