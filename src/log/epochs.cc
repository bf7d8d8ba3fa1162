#include "log/epochs.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/async.h"
#include "base/hooks.h"
#include "store/absence.h"
#include "store/find.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr int64_t kMostNumbersAtOnce = 32;

// By number. A damaged start matters only if the log leads through it.
using Starts = std::map<int64_t, Result<Record>>;

Task<Result<std::vector<Record>>> TraceBack(Store& store, ClusterId cluster, Starts starts,
                                            Epoch from) {
  std::vector<Record> path;
  if (starts.empty()) co_return path;
  CO_ASSIGN_OR_RETURN(path.emplace_back(), starts.rbegin()->second);
  for (Epoch previous; (previous = path.back().from().epoch) != from;) {
    const auto read = starts.find(previous.number);
    // It may have landed just after it was asked for.
    Result<Record> start =
        read != starts.end() ? read->second : co_await LoadStart(store, cluster, previous.number);
    if (!start.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(start);
    if (!start.ok() || start->position.epoch != previous || previous.number <= from.number ||
        start->position.slot >= path.back().position.slot) {
      const std::string why = fmt::format(
          "{} does not follow from epoch {}: the store has lost {}, or was rolled "
          "back",
          NameOf(cluster, path.back()), from.number,
          StartName(cluster, std::max(previous.number, from.number)));
      co_return start.ok() ? Error{ErrorCode::kCorrupt, why} : MissingFrom(store, why);
    }
    path.push_back(*std::move(start));
  }
  if (path.size() < starts.size()) REACHED("epochs.start_passed_over");
  std::ranges::reverse(path);
  co_return path;
}

Status OpenUnless(const Result<bool>& exists) {
  RETURN_IF_ERROR(exists);
  if (*exists) return Error{ErrorCode::kExists, "another node took over"};
  return kOk;
}

}  // namespace

// A store can lose a claim, and some can miss one, so no look rests on that alone.
Task<Status> LookAtGate(Store& store, ClusterId cluster, GateId gate, Future<Done> marked) {
  const int64_t next = gate.epoch.number + 1;
  const Future<Result<bool>> claim = store.Exists(ClaimName(cluster, next), Lane::kLog);
  if (!PLANTED_BUG("gate_read_beside_mark")) co_await marked;
  Result<bool> closed = false;
  if (gate.latch && !PLANTED_BUG("gate_open_while_claim_is_missing")) {
    const Result<uint64_t> raised = co_await ReadLatch(store, cluster, LatchName(*gate.latch));
    closed = raised.ok() ? Result<bool>(*raised != 0) : raised.error();
  } else {
    closed = co_await store.Exists(DoorName(cluster, next), Lane::kLog);
  }
  const Result<bool> claimed = co_await claim;
  if (!closed.ok() || !*closed) CO_RETURN_IF_ERROR(OpenUnless(claimed));
  co_return OpenUnless(closed);
}

Task<Result<bool>> IsMarked(Store& store, ClusterId cluster, Latches before, Slot slot) {
  CO_ASSIGN_OR_RETURN(const uint64_t mark,
                      co_await ReadLatch(store, cluster, LatchName(before.marks.front())));
  co_return std::cmp_greater_equal(mark, slot.value);
}

Task<Status> Knock(Store& store, ClusterId cluster) {
  const Status answer = co_await store.Create(DoorName(cluster, 0), DoorBytes(), Lane::kLog);
  co_return answer.Is(ErrorCode::kExists) || answer.Is(ErrorCode::kFull) ? kOk : answer;
}

Task<Result<Record>> LoadStart(Store& store, ClusterId cluster, int64_t number) {
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await FindObject(store, StartName(cluster, number)));
  co_return UnsealStart(cluster, number, object);
}

Task<Result<std::vector<int64_t>>> ListEpochs(Store& store, ClusterId cluster) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kEpochPrefix), "", Lane::kBulk));
  std::vector<int64_t> numbers;
  for (const auto& [name, size, modified] : objects) {
    const auto number = static_cast<int64_t>(HexField(name, kEpochPrefix.size()).value_or(0));
    if (name != ClaimName(cluster, number) && name != StartName(cluster, number)) continue;
    if (numbers.empty() || numbers.back() != number) numbers.push_back(number);
  }
  co_return numbers;
}

// Numbers are claimed in order, so the first that has no claim ends the search.
Task<Result<LaterEpochs>> ReadLaterEpochs(Store& store, ClusterId cluster, Epoch from,
                                          int64_t claimed) {
  TaskScope scope;
  std::vector<Future<Result<Record>>> reads;  // Of the starts after `from`, in order.
  int64_t last = from.number;
  int64_t expected = std::clamp<int64_t>(claimed - last, 0, kMostNumbersAtOnce);
  for (bool more = true; more;
       expected = std::clamp<int64_t>(2 * expected, 1, kMostNumbersAtOnce)) {
    while (from.number + std::ssize(reads) < last + expected) {
      reads.push_back(Start(scope, LoadStart(store, cluster, from.number + std::ssize(reads) + 1)));
    }
    std::vector<Future<Result<bool>>> claims;
    for (int64_t number = last + 1; number <= last + expected + 1; ++number) {
      claims.push_back(store.Exists(ClaimName(cluster, number), Lane::kLog));
    }
    for (const auto& claim : claims) {
      CO_ASSIGN_OR_RETURN(more, co_await claim);
      if (!more) break;
      ++last;
    }
  }

  Starts starts;
  for (int64_t number = from.number + 1; number <= last; ++number) {
    Result<Record> start = co_await reads[number - from.number - 1];
    if (!start.Is(ErrorCode::kNotFound)) starts.emplace(number, std::move(start));
  }
  CO_ASSIGN_OR_RETURN(auto path, co_await TraceBack(store, cluster, std::move(starts), from));
  co_return LaterEpochs{last, std::move(path)};
}

}  // namespace varve
