#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "base/async.h"
#include "base/task.h"
#include "layers/view_cell.h"
#include "proposal/proposal.h"
#include "store/store.h"

namespace varve {

// The commits that wait to be judged. It is bounded in bytes (W7), and keeps each connection's
// commits in order (W5). A commit whose evidence is too old is looked up again, and only its own
// connection waits for that (W3).
class Admission {
 public:
  struct Handlers {
    std::function<void(WriteId, Error)> refuse;
    // Commits that were set aside are ready, so call Next again.
    std::function<void()> on_ready;
  };

  Admission(Store& store, const ViewCell& views, size_t limit_bytes, Handlers handlers);

  // If it `needs_date`, it and those behind it wait until the store has given its date anew (W8).
  void Add(Proposal proposal, bool needs_date);
  // For a command other than a commit. It waits for that date, but behind no commit.
  void AddUndated(Proposal proposal);
  // The next of those that has its date, or has run out of time.
  std::optional<Proposal> NextDated(ClusterTime now);

  // The next commit that the judge CanDecide in `view`, if any.
  std::optional<Proposal> Next(const View& view, ClusterTime now);

  // Refuses the commits at the front whose deadline has passed (W4).
  void Expire(ClusterTime now);

  bool empty() const { return queue_.empty() && undated_.empty(); }
  // Whether any command here has a deadline, in whichever queue.
  bool holds_deadline() const { return deadlines_ > 0 || !undated_.empty(); }

 private:
  using Connection = std::pair<uint64_t, uint64_t>;

  // Gives the commits back when the first one's deadline has passed, at `overdue_at`, even if some
  // still lack evidence. Its refusal must reach its origin in time (W4).
  Task<> LookAgain(Connection connection, Instant overdue_at);
  Task<Status> RenewEvidence(Proposal& proposal, Instant overdue_at);
  Task<Result<Evidence>> LookUp(const Commit& commit);
  Proposal TakeFront();
  void OnLeave(const Proposal& proposal);
  bool FrontAwaitsDate() const;
  bool WantsDate() const;
  Task<> KeepDated();
  Task<> ReadDate();

  Store& store_;
  const ViewCell& views_;
  size_t limit_bytes_;
  Handlers handlers_;
  size_t bytes_ = 0;
  size_t deadlines_ = 0;  // How many commits have one.
  size_t lookup_bytes_ = 0;
  std::deque<Proposal> queue_;
  // Commits set aside for a lookup. They come before any of the same connection in `queue_`.
  std::map<Connection, std::deque<Proposal>> parked_;
  // Counts of commits: all so far, up to the last that needs a date, and up to the last that has
  // one.
  uint64_t added_ = 0;
  uint64_t needing_date_ = 0;
  uint64_t dated_ = 0;
  // Requests for the date: how many have begun, and the last of them that was answered.
  uint64_t dates_asked_ = 0;
  uint64_t date_answered_ = 0;
  // Each with the number of those that began before it came.
  std::deque<std::pair<uint64_t, Proposal>> undated_;
  Signal date_wanted_;
  Signal date_read_;
  TaskScope tasks_;
};

}  // namespace varve
