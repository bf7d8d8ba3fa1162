#include "sequencer/purger.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "compaction/erase.h"
#include "compaction/erase_mentions.h"
#include "compaction/run_plan.h"
#include "layers/check_format.h"
#include "sequencer/retention.h"

namespace varve {
namespace {

Counter purges("purges", "PURGEs that this node has finished as leader");

constexpr size_t kMostPurges = 1'024;
// A client's node asks at least twice a second.
constexpr Duration kForsakenAfter = 20s;
constexpr Duration kLookInterval = 20ms;
// For one checkpoint, step or collection.
constexpr Duration kPatience = 10min;
// For a clone that may be about to end, or a delete that has failed.
constexpr Duration kCollectionPatience = 5s;
// Longer than it takes the leader to give up on a node that has stopped.
constexpr Duration kScrubbingPatience = 30s;
constexpr int kTriesOfAStep = 4;

// The node that asks takes any other code for trouble in reaching the leader, and asks again.
Error Unfinished(const Error& cause) {
  const bool telling = cause.code == ErrorCode::kFull || cause.code == ErrorCode::kCorrupt;
  return MakeError(telling ? cause.code : ErrorCode::kInvalid,
                   "the purge is not complete: {}. Then send it again", cause.message);
}

Error HeldUp(std::string cause) { return {ErrorCode::kUnavailable, std::move(cause)}; }

// Where the horizon would be with no pin or cursor.
Timestamp FreeHorizon(const Cut& cut) {
  ClusterState state = cut.state;
  state.pins.clear();
  state.cursors.clear();
  AdvanceHorizons(cut.time, state);
  return state.horizon;
}

// What keeps the horizon before `ts`, if anything does.
std::optional<Error> HolderBefore(Timestamp ts, const ClusterState& state) {
  const auto pin = std::ranges::min_element(state.pins, {}, &Pin::ts);
  if (pin != state.pins.end() && pin->ts < ts) {
    return HeldUp(
        fmt::format("pin {} at {} keeps an old version in the range. UNPIN it, or wait "
                    "until it ends",
                    pin->id, pin->ts));
  }
  for (const FeedCursor& cursor : state.cursors) {
    if (cursor.ts < state.horizon || cursor.ts >= ts) continue;
    return HeldUp(
        fmt::format("cursor {} at {} keeps an old version in the range. Let it pass {}, "
                    "or CURSOR DEL it",
                    cursor.name, cursor.ts, ts));
  }
  return std::nullopt;
}

Task<Result<TreeEdit>> EndOfPurge(Job /*job*/) { co_return TreeEdit{.ends_purge = true}; }

}  // namespace

bool Purger::Request::forsaken() const { return Now() > polled_at + kForsakenAfter; }

Purger::Purger(const ViewCell& views, Checkpointer& checkpointer, Collector& collector,
               Executor& reading, Handlers handlers)
    : views_(views),
      checkpointer_(checkpointer),
      collector_(collector),
      reading_(reading),
      handlers_(std::move(handlers)) {
  tasks_.Spawn(Loop());
}

Result<bool> Purger::Poll(const PurgeRange& purge) {
  RETURN_IF_ERROR(RequireFormat4(views_.Load()->state->format, "PURGE"));
  std::erase_if(requests_, [](const auto& entry) { return entry.second->forsaken(); });
  if (!requests_.contains(purge.id)) {
    if (requests_.size() == kMostPurges) {
      return MakeError(ErrorCode::kInvalid, "{} purges are under way, which is the limit",
                       kMostPurges);
    }
    requests_[purge.id] = waiting_.emplace_back(std::make_shared<Request>(purge.keys));
    arrived_.Notify();
  }
  const std::shared_ptr<Request> request = requests_[purge.id];
  request->polled_at = Now();
  if (!request->outcome) return false;
  // If this answer is lost, the purge is only done again.
  requests_.erase(purge.id);
  if (!request->outcome->ok()) return Unfinished(request->outcome->error());
  purges.Add();
  return true;
}

Task<> Purger::Loop() {
  for (;;) {
    while (waiting_.empty()) co_await arrived_.Wait();
    const Round round = std::exchange(waiting_, {});
    const Status outcome = co_await Run(round);
    for (const auto& request : round) request->outcome = request->outcome.value_or(outcome);
  }
}

Task<Status> Purger::Run(Round round) {
  // Every version that is dead at this horizon is now in a table, and so is what made it dead.
  CO_RETURN_IF_ERROR(co_await AwaitCheckpoint());
  const Timestamp horizon = newest().cut.state.horizon;
  const Slot cut = newest().cut.slot;
  bool may_have_blobs = false;
  for (const auto& request : round) {
    Status erased = co_await CheckNothingHolds(request->keys);
    if (erased.ok()) erased = co_await StepThrough(request->keys, EraseSome, Round(1, request));
    if (!erased.ok()) request->outcome = erased;
    const std::optional<KeyHull>& large = newest().keys_of_large_values;
    may_have_blobs |= erased.ok() && (!large || large->MayMeet(request->keys));
  }
  std::erase_if(round, [](const auto& request) { return request->outcome.has_value(); });
  if (round.empty()) co_return kOk;
  CO_RETURN_IF_ERROR(co_await EraseTimersAndEntries(round));
  PAUSE_POINT("purge.rows_erased");

  // No later job can have read such a version.
  const Timestamp last_ticket = views_.Load()->applied_ts();
  CO_RETURN_IF_ERROR(co_await CloseTickets(last_ticket));
  if (may_have_blobs && !PLANTED_BUG("purge_leaves_blobs")) {
    auto finding = RunOn(
        reading_, std::bind_front(BlobsWithDeadValues, checkpointer_.base(), horizon, last_ticket));
    CO_ASSIGN_OR_RETURN(std::vector<ObjectId> blobs, co_await finding);
    CO_RETURN_IF_ERROR(co_await DrainBlobs(std::move(blobs), round));
  }
  CO_RETURN_IF_ERROR(co_await Step(EndOfPurge));
  const CheckpointId purged = newest().last_purge;
  CO_RETURN_IF_ERROR(co_await Collect(purged, cut));
  co_return co_await AwaitScrubbing(purged);
}

Task<Status> Purger::CheckNothingHolds(const KeySpan& keys) {
  const CheckpointPtr checkpoint = checkpointer_.base();
  const Cut& cut = checkpoint->manifest().cut;
  const Timestamp free = FreeHorizon(cut);
  if (!HolderBefore(free, cut.state)) co_return kOk;
  auto finding = RunOn(reading_, std::bind_front(FindLaterDeath, checkpoint, keys, free));
  CO_ASSIGN_OR_RETURN(const std::optional<Timestamp> death, co_await finding);
  const std::optional<Error> holder = death ? HolderBefore(*death, cut.state) : std::nullopt;
  co_return holder ? Status(*holder) : kOk;
}

Task<Status> Purger::EraseTimersAndEntries(const Round& round) {
  std::vector<KeySpan> rows;
  for (const auto& request : round) rows.push_back(request->keys);
  for (const Space space : {Space::kTimers, Space::kEntries}) {
    if (newest().tree.runs(space).empty() || PLANTED_BUG("purge_leaves_mentions")) continue;
    Eraser eraser = [space, rows](Job job, std::optional<KeySpan>& left) {
      return EraseMentions(std::move(job), space, rows, left);
    };
    CO_RETURN_IF_ERROR(co_await StepThrough({}, std::move(eraser), round));
  }
  co_return kOk;
}

Task<Status> Purger::StepThrough(KeySpan keys, Eraser eraser, Round round) {
  for (std::optional<KeySpan> left = std::move(keys); left;) {
    if (std::ranges::all_of(round, &Request::forsaken)) co_return HeldUp("its client has gone");
    // A job may outlive this leader, and one that fails must not count.
    const auto next = std::make_shared<std::optional<KeySpan>>();
    Checkpointer::Work work = [eraser, left, next](Job job) {
      return eraser(std::move(job), *next = left);
    };
    CO_RETURN_IF_ERROR(co_await Step(std::move(work)));
    left = *next;
  }
  co_return kOk;
}

// Compaction does the draining itself, as one of its chores.
Task<Status> Purger::DrainBlobs(std::vector<ObjectId> blobs, const Round& round) {
  const auto is_gone = [this](ObjectId id) { return newest().tree.blobs.Find(id) == nullptr; };
  const auto progress = [this] {
    const Tree& tree = newest().tree;
    uint64_t due_tables = 0;
    for (const varve::Run& run : tree.row_runs) {
      due_tables += std::ranges::count_if(run.tables, &TableInfo::due);
    }
    return due_tables + tree.blobs.totals().draining_live_bytes;
  };
  while (!blobs.empty()) {
    if (std::ranges::all_of(round, &Request::forsaken)) co_return HeldUp("its client has gone");
    Checkpointer::Work work = [blobs](Job job) { return BeginDraining(std::move(job), blobs); };
    CO_RETURN_IF_ERROR(co_await Step(std::move(work)));
    Instant moved_at = Now();
    for (uint64_t left = progress();
         AnyTableIsDue(newest().tree.row_runs) && Now() < moved_at + kPatience;) {
      co_await Sleep(kLookInterval);
      if (std::exchange(left, progress()) != left) moved_at = Now();
      if (std::ranges::all_of(blobs, is_gone)) break;
    }
    if (std::erase_if(blobs, is_gone) == 0) {
      co_return HeldUp(fmt::format(
          "the live values of {} could not be moved, and the leader's log says why. Mend that",
          ObjectName(ObjectKind::kBlob, blobs.front())));
    }
  }
  co_return kOk;
}

Task<Status> Purger::Collect(CheckpointId purged, Slot cut) {
  for (std::optional<Instant> deadline;; co_await Sleep(kCollectionPatience / 10)) {
    auto collecting = collector_.CollectAllBefore(purged, cut).OrAt(Now() + kPatience, TimedOut());
    const Status collected = co_await collecting;
    if (!deadline) deadline = Now() + kCollectionPatience;
    if (collected.ok() || Now() >= *deadline) co_return collected;
  }
}

Task<Status> Purger::AwaitScrubbing(CheckpointId purged) {
  for (const Instant deadline = Now() + kScrubbingPatience;; co_await Sleep(kLookInterval)) {
    const std::string node = handlers_.unscrubbed(purged);
    if (node.empty() || PLANTED_BUG("purge_awaits_no_cache")) co_return kOk;
    if (Now() < deadline) continue;
    co_return HeldUp(fmt::format(
        "{} has not cleared its caches or its --log-dir. Mend its disk, or stop it", node));
  }
}

Task<Status> Purger::AwaitCheckpoint() {
  const Timestamp asked = handlers_.ask_for_cut();
  for (const Instant deadline = Now() + kPatience; Now() < deadline;) {
    co_await Sleep(kLookInterval);
    if (checkpointer_.base() && checkpointer_.base()->cut_ts() >= asked) co_return kOk;
  }
  co_return HeldUp("no checkpoint could be made, and the leader's log says why. Mend that");
}

// Each node's reports hold its tickets open, for a bounded time.
Task<Status> Purger::CloseTickets(Timestamp last) {
  for (Backoff backoff(300ms, 3s);
       std::min(newest().closed_job_ticket, newest().cut.state.closed_blob_ticket) < last;) {
    co_await backoff.Wait();
    CO_RETURN_IF_ERROR(co_await AwaitCheckpoint());
  }
  co_return kOk;
}

Task<Status> Purger::Step(Checkpointer::Work work) {
  const Instant deadline = Now() + kPatience;
  const Error stuck = HeldUp("compaction is stuck, and the leader's log says why. Mend that");
  for (int tries = 1;; ++tries) {
    const Status done = co_await checkpointer_.RunErrand(work).OrAt(deadline, stuck);
    if (!done.Is(ErrorCode::kUnavailable) || tries == kTriesOfAStep) co_return done;
  }
}

}  // namespace varve
