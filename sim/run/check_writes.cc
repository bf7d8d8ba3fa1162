#include <algorithm>
#include <ranges>
#include <set>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

// How far past a reading of the cluster's clock the Python client sets a deadline.
constexpr Duration kFurthestDeadline = 55s;

void CheckOutcome(History& history, const Write& write) {
  for (const Operation* copy : write.copies) {
    history.Expect(!copy->ok() || copy->ts() == write.committed, *copy,
                   write.committed ? "a write commits once" : "an acknowledged write survives");
  }
  const Operation& first = *write.copies.front();
  history.Expect(!write.committed || !std::ranges::all_of(write.copies, &Operation::refused), first,
                 "a refused write is not applied");
  history.Expect(!write.committed || write.token_owner == nullptr, first,
                 "a token serves one write");
}

// Whether the cluster's clock would be near the deadline by `when`, had it lost no time. A leader
// allows for a second of the store's, and for another by which its clock may be behind.
bool WouldBeDue(const History& history, Timestamp deadline, WorldTime when) {
  const auto had_begun = [&](const StoppedClock& freeze) { return freeze.from < when; };
  const auto is_wrong = [](const auto& error) { return error.second != 0s; };
  if (std::ranges::none_of(history.stopped_clocks, had_begun) &&
      std::ranges::none_of(history.worst_wall_errors, is_wrong)) {
    return false;
  }
  const auto shows_due = [&](const ClockSighting& seen) {
    const auto since = std::chrono::ceil<Duration>(when - seen.when);
    return since >= 0s && seen.clock + since + 2 * kClockTolerance >= deadline;
  };
  return shows_due({{}, World::kGenesis}) || std::ranges::any_of(history.clocks, shows_due);
}

void CheckDeadline(History& history, const Truth& truth, const Write& write) {
  const Timestamp deadline = write.commit.not_after.value_or(Timestamp::Max());
  history.Expect(write.committed <= deadline, *write.copies.front(),
                 "a write commits by its deadline");
  for (const Operation* copy : write.copies) {
    history.Expect(!copy->presumed_late() || WouldBeDue(history, deadline, copy->answered), *copy,
                   "a write is presumed late only for time that the clock has lost");
    if (!copy->Is(ErrorCode::kLate)) continue;
    const Timestamp judged_by = truth.UpperBound(copy->answered);
    history.Expect(judged_by > deadline, *copy, "a write is late only after its deadline");
    const bool remembered = write.committed && judged_by - kTokenLifetime < deadline;
    history.Expect(!remembered && write.token_owner == nullptr, *copy,
                   "tokens come before deadlines");
  }
}

// When a client that counts from some answer, as Varve's do, may say that the deadline has passed,
// and when it had asked for that answer.
std::pair<WorldTime, WorldTime> PassedFor(const History& history, Timestamp deadline) {
  std::pair<WorldTime, WorldTime> passed(kForever, kForever);
  for (const Operation& operation : history.operations) {
    const std::optional<Timestamp> ts = operation.ok() ? operation.ts() : std::nullopt;
    if (!ts || deadline > *ts + kFurthestDeadline) continue;
    const Duration left = std::max<Duration>(deadline - *ts, 0s) * 100 / 95;
    passed = std::min(passed, {operation.answered + left + kDeadlineSlack, operation.sent});
  }
  return passed;
}

// Whether every member of one panel had its clock stopped while that sat, between those moments.
bool WholePanelFroze(const History& history, WorldTime from, WorldTime to) {
  return std::ranges::any_of(history.seatings | std::views::values, [&](const Seating& seating) {
    return std::ranges::all_of(seating.members, [&](const std::string& member) {
      return std::ranges::any_of(history.stopped_clocks, [&](const StoppedClock& freeze) {
        return freeze.node == member &&
               std::max({freeze.from, seating.from, from}) <= std::min({freeze.to, seating.to, to});
      });
    });
  });
}

void CheckLanding(History& history, const Write& write) {
  if (!write.committed || !write.commit.not_after) return;
  const auto [passed, counted_from] = PassedFor(history, *write.commit.not_after);
  // Then only its timestamp settles a MAXTS (M2), as CheckDeadline and the exact reads see to.
  if (write.commit.deadline_kind == DeadlineKind::kMaxTs &&
      WholePanelFroze(history, counted_from, passed)) {
    return;
  }
  for (const Operation& later : history.operations) {
    if (!later.ok() || later.sent <= passed || !later.ts() || later.ts() >= write.committed)
      continue;
    const auto* commit = later.As<CommitCall>();
    const bool must_follow =
        later.when() == When::Latest() ||
        (later.when() == When::Recent() && later.sent > passed + kMostStaleness) ||
        (commit != nullptr && commit->write->copies.front() == &later);
    history.Expect(!must_follow, later, "no write takes effect after its deadline has passed");
  }
}

void CheckCommit(History& history, const Truth& truth, const Write& write, Timestamp ts) {
  const Operation& first = *write.copies.front();
  history.Expect(ts > truth.NewestAnswer(first.sent), first,
                 "a commit is later than all that was answered before it was sent");
  const Result<int64_t> verdict = truth.oracle().Judge(ts - 1us, write.commit);
  history.Expect(verdict.ok(), first, "a commit's conditions held");
  for (const Operation* copy : write.copies) {
    history.Expect(
        !verdict.ok() || !copy->ok() || copy->As<CommitCall>()->answer.number == *verdict, *copy,
        "a receipt has the right number");
  }
}

// The timestamp at which this very request committed, if that is known.
std::optional<Timestamp> CommittedAt(const Operation& operation) {
  const auto* call = operation.As<CommitCall>();
  return call != nullptr && call->write->copies.size() == 1 ? call->write->committed : std::nullopt;
}

void CheckRefusal(History& history, const Truth& truth, const Operation& refusal, Timestamp first,
                  Timestamp last) {
  const Write& write = *refusal.As<CommitCall>()->write;
  if (write.token_owner != nullptr) {
    return history.Expect(refusal.Is(ErrorCode::kInvalid), refusal,
                          "tokens come before conditions");
  }
  first = std::max(first, truth.LowerBound(refusal.sent));
  last = std::min(
      {last, truth.UpperBound(refusal.answered), write.committed.value_or(Timestamp::Max()) - 1us});
  const auto refuses = [&](Timestamp at) { return !truth.oracle().Judge(at, write.commit).ok(); };
  history.Expect(std::ranges::any_of(truth.StatesAndExpiries(first, last), refuses), refusal,
                 "a refusal is justified by a state that was the newest");
}

void CheckConnection(History& history, const Truth& truth,
                     const std::vector<const Operation*>& operations) {
  Timestamp before;
  for (auto next = operations.begin(); next != operations.end(); ++next) {
    const Operation& operation = **next;
    if (const std::optional<Timestamp> ts = CommittedAt(operation)) {
      history.Expect(*ts > before, operation, "a connection's requests take effect in order");
      before = *ts;
    } else if (operation.ok()) {
      before = std::max(before, operation.ts().value_or(before));
    } else if (operation.As<CommitCall>() != nullptr &&
               (operation.Is(ErrorCode::kConflict) || operation.Is(ErrorCode::kInvalid))) {
      Timestamp after = Timestamp::Max();
      for (const Operation* later : std::ranges::subrange(next, operations.end())) {
        after = std::min(after, CommittedAt(*later).value_or(after));
      }
      CheckRefusal(history, truth, operation, before, after - 1us);
    }
  }
}

}  // namespace

void CheckWrites(History& history, const Truth& truth) {
  std::set<Timestamp> used;
  for (const Write& write : history.writes) {
    CheckOutcome(history, write);
    CheckDeadline(history, truth, write);
    CheckLanding(history, write);
    if (!write.committed) continue;
    history.Expect(used.insert(*write.committed).second, *write.copies.front(),
                   "each commit has its own timestamp");
    CheckCommit(history, truth, write, *write.committed);
  }
  std::map<size_t, std::vector<const Operation*>> connections;
  for (const Operation& operation : history.operations) {
    connections[operation.connection].push_back(&operation);
  }
  for (const auto& [id, operations] : connections) CheckConnection(history, truth, operations);
}

}  // namespace varve::sim
