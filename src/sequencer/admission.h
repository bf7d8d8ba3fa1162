#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "base/async.h"
#include "base/task.h"
#include "layers/view_cell.h"
#include "proposal/proposal.h"
#include "sequencer/time_check.h"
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
    // Succeeds once deputies have shown that this machine was not frozen, or else the store has
    // given its date.
    std::function<Task<Status>()> ask_deputies;
  };

  // Who must be asked the time between a command's arrival and its verdict (W8, M1).
  enum class Witness : uint8_t { kNone, kStore, kDeputies };

  struct Arrival {
    Proposal proposal;
    Instant at;
  };

  Admission(Store& store, const ViewCell& views, size_t limit_bytes, Handlers handlers);

  // The commit waits for the witness. So do all behind it, or only its own connection's if it
  // `stands_aside`.
  void Add(Proposal proposal, Witness witness, bool stands_aside = false);
  // For a command other than a commit. It waits for the witness, but behind no commit.
  void AddUndated(Proposal proposal, Witness witness);
  // The next of those that has its date, or has run out of time.
  std::optional<Arrival> NextDated(ClusterTime now);

  // The next commit that the judge CanDecide in `view`, if any.
  std::optional<Arrival> Next(const View& view, ClusterTime now);

  // Refuses the commits at the front whose deadline has passed (W4).
  void Expire(ClusterTime now);

  bool empty() const { return queue_.empty() && aside_.empty() && undated_.empty(); }
  // Whether any command here has a NOTAFTER, in whichever queue.
  bool holds_not_after() const { return not_afters_ > 0; }

 private:
  using Connection = std::pair<uint64_t, uint64_t>;

  struct Entry : Arrival {
    bool is_dated() const { return check == nullptr || check->IsAnswered(ticket); }

    const TimeCheck* check = nullptr;
    uint64_t ticket = 0;
  };

  void Enter(std::deque<Entry>& queue, Proposal proposal, Witness witness);
  // Moves to the queue those that stood aside, and have their date or have run out of time.
  void Rejoin(ClusterTime now);
  // Gives the commits back when the first one's deadline has passed, at `overdue_at`, even if some
  // still lack evidence. Its refusal must reach its origin in time (W4).
  Task<> LookAgain(Connection connection, Instant overdue_at);
  Task<Status> RenewEvidence(Proposal& proposal, Instant overdue_at);
  Task<Result<Evidence>> LookUp(const Commit& commit);
  Arrival TakeFront(std::deque<Entry>& queue);
  void OnLeave(const Proposal& proposal);
  Task<Status> AskStore();

  Store& store_;
  const ViewCell& views_;
  size_t limit_bytes_;
  Handlers handlers_;
  size_t bytes_ = 0;
  size_t not_afters_ = 0;
  size_t lookup_bytes_ = 0;
  std::deque<Entry> queue_;
  // Commits set aside for a lookup. They come before any of the same connection in `queue_`.
  std::map<Connection, std::deque<Entry>> parked_;
  // Commits that stand aside, and the later ones of their connections, with how many each has. They
  // come after any of the same connection in `queue_`.
  std::deque<Entry> aside_;
  std::map<Connection, size_t> standing_aside_;
  std::deque<Entry> undated_;
  TimeCheck by_store_;
  TimeCheck by_deputies_;
  TaskScope tasks_;
};

}  // namespace varve
