#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>

#include "base/async.h"
#include "base/read_budget.h"
#include "cluster/context/open_tickets.h"
#include "cluster/forwarding/submission.h"
#include "session/gateway.h"
#include "session/lookup_line.h"
#include "session/pipeline_depth.h"

namespace varve {

inline Error NoVerdictInTime() {
  return {ErrorCode::kUnknown, "no verdict came in time; the write may or may not commit"};
}

inline Error GivenUp() {
  return {ErrorCode::kLagging,
          "the connection was closed or cut off while the command waited; nothing was applied, so "
          "send it again"};
}

// Prepares one connection's commands for the leader: it uploads their large values and gathers
// their evidence side by side, but lets them go only in the order given (W5).
class WritePipeline {
 public:
  WritePipeline(Gateway& gateway, ReadBudget& budget)
      : gateway_(gateway),
        lookups_(gateway, budget),
        session_(gateway.NextSessionId()),
        unanswered_(gateway.node().tuning().pipeline) {}
  ~WritePipeline() { Abandon(); }

  // Says that every command that will be submitted before the next such call has now reached this
  // process.
  void MarkArrival(Instant now) { arrived_ = now; }
  // `prepared_at`, if given, is set when its uploads and lookups are over. `numbers` is filled by
  // the time of a receipt, unless the commit's token had been used.
  Future<Result<Receipt>> Submit(Command command, Instant awaited_until = Instant::max(),
                                 Instant* prepared_at = nullptr,
                                 std::shared_ptr<WrittenNumbers> numbers = {});

  void Abandon() { client_wait_->gave_up = true; }
  void AbandonIfLeaderIsLost() { client_wait_->closed_at = Now(); }
  // Refuses the commands that are still being prepared.
  // Until the client is known to wait, a commit that leaves is refused if its keys have been
  // written since now, as the client may have done after a timeout.
  void YieldToNewerWrites();
  void OnClientWaits() { yields_after_.reset(); }
  // Abandons the commands, and gives UNKNOWN to those that are on their way.
  void StopWaiting();
  // A write that is submitted at once has already spent this much of its time.
  void CountWait(Duration waited) { waited_ = {waited, Now()}; }
  bool may_be_abandoned() const { return client_wait_->closed_at.load() != Instant::max(); }
  bool abandoned() const { return client_wait_->gave_up; }

  bool backed_up() const { return lookups_.backed_up(); }
  bool idle() const { return unanswered_.size() == 0; }
  // How many commands have been taken on, and how many of those have their answers.
  uint64_t taken() const { return taken_; }
  uint64_t answered() const { return taken_ - unanswered_.size(); }
  // Whether an earlier commit may still apply. The verdict of a later one settles that (W5).
  bool in_doubt() const { return !idle() || last_unknown_ > last_committed_; }
  // Waits until every command has its answer.
  Task<> Drain();

 private:
  // One command's place in the connection's order.
  struct Turn {
    // Its time counts from when its turn began, so it gains nothing if earlier writes were quick.
    Instant Deadline() const { return std::min(latest, std::min(began, Now()) + allowed); }
    // The verdict, or UNKNOWN once the client has been told that.
    Future<Result<Receipt>> Awaited(Future<Result<Receipt>> verdict) const {
      if (awaited_until >= latest) return verdict;
      return std::move(verdict).OrAt(awaited_until, NoVerdictInTime());
    }
    void MarkPrepared(Instant* prepared_at) {
      prepared = true;
      if (prepared_at != nullptr) *prepared_at = Now();
    }

    Instant latest;
    Instant latest_possible;  // However much it turns out to transfer.
    Instant awaited_until;    // Then its client is told UNKNOWN, and the next read must not wait.
    Duration allowed{};
    Instant began = Instant::max();  // When the writes before it had been let go.
    bool prepared = false;
    bool given_up = false;
    std::optional<Submission> submission;  // Unset if preparing it failed.
  };

  Task<Result<Receipt>> Write(Command command, Instant awaited_until, Instant* prepared_at,
                              std::shared_ptr<WrittenNumbers> numbers);
  // Takes the ticket, and moves the commit's values of `threshold` bytes or more to blobs.
  Task<Status> Upload(Submission& submission, size_t threshold, const Turn& turn,
                      std::optional<OpenTickets::Hold>& ticket);
  // Uploads again the large values whose expiries the commit changes, which come to `bytes`.
  Task<Status> UploadCopies(Submission& submission, uint64_t bytes, Turn& turn,
                            std::optional<OpenTickets::Hold>& ticket);
  Task<Status> FetchAndUpload(Submission& submission, const Turn& turn,
                              std::optional<OpenTickets::Hold>& ticket);
  Task<Status> Separate(Proposal& proposal, size_t threshold, Instant start_by);
  bool Yields(uint64_t place) const { return yields_after_ && place > let_go_before_yielding_; }
  void NoteVerdict(uint64_t place, const Result<Receipt>& verdict);
  // Hands on the prepared commands that have no unprepared one before them.
  void Release();

  Gateway& gateway_;
  LookupLine lookups_;
  uint64_t session_;
  std::shared_ptr<ClientWait> client_wait_ = std::make_shared<ClientWait>();
  uint64_t taken_ = 0;
  // Places in that count, of commits.
  uint64_t last_unknown_ = 0;
  uint64_t last_committed_ = 0;
  std::optional<Timestamp> yields_after_;
  uint64_t let_go_before_yielding_ = 0;
  std::list<Turn> turns_;
  std::optional<Instant> arrived_;
  std::pair<Duration, Instant> waited_{0s, kLongAgo};  // And until when.
  Instant last_deadline_ = kLongAgo;
  std::list<Promise<Result<Receipt>>> answers_;
  PipelineDepth unanswered_;
  Signal drained_;
  TaskScope tasks_;
};

}  // namespace varve
