#pragma once

#include <functional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/task.h"
#include "log/receipt.h"
#include "proposal/command.h"
#include "session/gateway.h"
#include "session/read_pipeline.h"
#include "session/write_pipeline.h"

namespace varve {

struct Digest {
  Timestamp ts;
  uint64_t rows = 0;
  std::string hex;
};

struct PinStatus {
  int64_t id = 0;
  Timestamp ts;
  Duration left{};
};

struct IndexStatus {
  IndexDefinition index;
  bool ready = false;  // At this node.
};

// One client connection's requests, which take effect in the order of the calls. Writes and reads
// may overlap: Submit and Begin return at once. Any other call needs reads() to be empty, must
// finish before the next, and waits for the writes before it unless it reads at a given timestamp.
// Each is answered within kRequestTimeout of its turn, except Hash, Changes, Checkpoint, Purge,
// StepDown and the transfer of large values. Errors are those that clients see.
//
// Use it on its gateway's thread. Cancel its tasks and pop its reads before destroying it. Writes
// already sent to the leader may still commit.
class Session {
 public:
  // `on_progress` is for reads().
  Session(Gateway& gateway, ReadBudget& budget, Callback on_progress)
      : gateway_(gateway),
        reservation_(budget),
        writes_(gateway, budget),
        reads_(gateway, budget, reservation_, writes_, std::move(on_progress)) {}

  // The calls that read are charged to this, and fail with kOverloaded if it has no room. Make them
  // within its Run to have them wait instead, and release it once their results are gone.
  ReadBudget::Reservation& reservation() { return reservation_; }
  const ReadBudget::Reservation& reservation() const { return reservation_; }

  // Says that every request that will be made before the next such call has now reached this
  // process. Pipelined LATEST reads then share one round trip to the leader. Without this call, a
  // request counts as arriving when it is made.
  void MarkArrival() {
    gateway_.node().freezes().CheckHostClock();
    arrived_ = Now();
    writes_.MarkArrival(*arrived_);
  }

  // The caller resets this whenever it has answered every request that has reached this machine.
  ReadPatience& patience() { return reads_.patience(); }

  // Adds the read to reads(), where its result is to be collected.
  void Begin(Read& read) { reads_.Add(read, arrival()); }
  ReadPipeline& reads() { return reads_; }
  const ReadPipeline& reads() const { return reads_; }

  // The cluster's clock, as well as this node knows it. No answer's correctness may rest on it.
  Timestamp EstimateClock() { return gateway_.TakeView()->EstimateTime(Now()).ts; }
  // The timestamp that a read at `when` would use.
  Task<Result<Timestamp>> Resolve(When when);
  Task<Result<Entries>> Get(When when, std::vector<std::string> keys, ValueRange part = {});
  Task<Result<Page>> Range(When when, RangeQuery query);
  // Hashes the keys, values and versions in the range. Each page waits for room by itself.
  Task<Result<Digest>> Hash(When when, KeyRange range);
  // The next page of the change feed. It waits for room by itself, and up to `block` for a change,
  // unless `must_answer` ends that sooner. An empty page is as fresh as a LATEST read.
  Task<Result<ChangePage>> Changes(When since, ChangeQuery query, Duration block = {},
                                   std::function<bool()> must_answer = {});
  Task<Result<std::vector<FeedCursor>>> Cursors();
  // As the function of that name, for the cluster's newest format.
  Task<Status> RequireFormat4(std::string_view feature);
  Task<Result<std::vector<PinStatus>>> Pins();
  Task<Result<std::vector<IndexStatus>>> Indexes();
  Task<Result<Settings>> GetSettings();

  // Validates the command, and has the leader judge it. A caller that may answer its client
  // without the verdict says when. Needs reads().LetsWriteGo().
  Future<Result<Receipt>> Submit(Command command, Instant awaited_until = Instant::max(),
                                 Instant* prepared_at = nullptr,
                                 std::shared_ptr<WrittenNumbers> numbers = {}) {
    reads_.Overtake();
    return writes_.Submit(std::move(command), awaited_until, prepared_at, std::move(numbers));
  }
  // The client has given up, so no command may go to a leader that is not on its way already.
  // Destroying the session does the same.
  void Abandon() { writes_.Abandon(); }
  // The client may have given up. It is taken to have, should this node have to reach a leader
  // anew.
  void AbandonIfLeaderIsLost() { writes_.AbandonIfLeaderIsLost(); }
  // As in WritePipeline.
  void YieldToNewerWrites() { writes_.YieldToNewerWrites(); }
  void OnClientWaits() { writes_.OnClientWaits(); }
  void StopWaiting() { writes_.StopWaiting(); }
  void CountWait(Duration waited) { writes_.CountWait(waited); }
  bool may_be_abandoned() const { return writes_.may_be_abandoned(); }
  bool abandoned() const { return writes_.abandoned(); }
  // A write is waiting for memory. One that is submitted now would use up its time behind it.
  bool writes_backed_up() const { return writes_.backed_up(); }
  bool has_write_in_doubt() const { return writes_.in_doubt(); }
  // The id of a published checkpoint that covers every write acknowledged before the call.
  Task<Result<CheckpointId>> Checkpoint();
  // Succeeds once no object of the store, and no live node's cache, has a version in the range that
  // was dead at the horizon. It goes on through a change of leader.
  Task<Status> Purge(KeyRange range);
  // Succeeds once another node leads: `successor`, unless that is empty.
  Task<Status> StepDown(std::string successor, Deadline deadline = {});
  // Raises the cluster's format. Fails with kInvalid if it is higher, or a node cannot read this
  // one.
  Task<Status> Upgrade(FormatNumber format, Deadline deadline = {});

 private:
  Instant arrival() const { return arrived_ ? *arrived_ : Now(); }
  // It has every write that was acknowledged before `asked`.
  Task<Result<ViewPtr>> LatestView(Instant asked);
  // Waits until a View passes `test`, or until about `deadline`. Each new View is tested, and the
  // same one again as time passes.
  Task<> WaitForView(absl::FunctionRef<bool(const View&, Instant now)> test, Instant deadline);
  Task<Result<ChangePage>> ReadChanges(When since, ChangeQuery query);
  // Until the page is full, or has all that this node has applied. It fails only if it has none.
  Task<Status> AddChanges(When since, const ChangeQuery& query, ChangePage& page);

  Gateway& gateway_;
  ReadBudget::Reservation reservation_;
  WritePipeline writes_;
  ReadPipeline reads_;
  std::optional<Instant> arrived_;
};

}  // namespace varve
