#include <algorithm>
#include <ranges>
#include <set>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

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

void CheckDeadline(History& history, const Truth& truth, const Write& write) {
  const Timestamp deadline = write.commit.not_after.value_or(Timestamp::Max());
  history.Expect(write.committed <= deadline, *write.copies.front(),
                 "a write commits by its deadline");
  for (const Operation* copy : write.copies) {
    if (!copy->Is(ErrorCode::kLate)) continue;
    const Timestamp judged_by = truth.UpperBound(copy->answered);
    history.Expect(judged_by > deadline, *copy, "a write is late only after its deadline");
    const bool remembered = write.committed && judged_by - kTokenLifetime < deadline;
    history.Expect(!remembered && write.token_owner == nullptr, *copy,
                   "tokens come before deadlines");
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
  history.Expect(std::ranges::any_of(truth.States(first, last), refuses), refusal,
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
