#include "sequencer/reaper.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "base/turn_meter.h"
#include "layers/timer.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter expired_keys("expired_keys", "Expired keys that this node has deleted as leader");

// Small enough that no client's write waits long behind one.
constexpr size_t kKeysPerCommit = 512;
constexpr size_t kKeysPerRound = 16 * kKeysPerCommit;
constexpr size_t kKeyBytesPerRound = 1 * kMiB;
constexpr size_t kStepsPerRound = 8 * kKeysPerRound;
// Timers that were taken away are passed this long before their time, so that few cause a wake.
constexpr Duration kLookAhead = 1s;
// Keys that expire closer together than this share a commit.
constexpr Duration kRoundPause = 5ms;
// The cluster's clock may be stepped meanwhile.
constexpr Duration kLongestSleep = 1s;
constexpr Duration kReadPatience = 10s;
constexpr size_t kHurriedReadBytes = 256 * kKiB;

std::string NoTimer() { return TimerKey(Timestamp::Max()); }

struct Harvest {
  std::vector<Proposal> proposals;
  std::string next = NoTimer();
};

std::unique_ptr<RowCursor> NewTimerCursor(const View& view, std::string_view from, bool hurried) {
  const std::vector<Run>& runs = view.checkpoint->manifest().tree.timer_runs;
  std::vector<std::unique_ptr<RowCursor>> cursors;
  cursors.reserve(view.generations.size() + runs.size());
  for (const auto& generation : view.generations) {
    cursors.push_back(generation->NewCursor(Space::kTimers, {from}));
  }
  const TableReadOptions options{.lane = Lane::kClient,
                                 .read_ahead_bytes = hurried ? kHurriedReadBytes : 0};
  for (const Run& run : runs) {
    cursors.push_back(NewRunCursor(view.checkpoint->storage(), run.tables, {from}, options));
  }
  return NewMergingCursor(std::move(cursors));
}

bool HasTimers(const View& view) {
  return !view.checkpoint->manifest().tree.timer_runs.empty() ||
         !NewTimerCursor(view, "", /*hurried=*/false)->done();
}

// The keys of the timers from `from` on that are due at `now`. Sets `next` to where it stopped.
Task<Result<std::vector<std::string>>> DueKeys(const View& view, std::string_view from,
                                               Timestamp now, bool hurried, std::string& next) {
  std::vector<std::string> keys;
  const std::unique_ptr<RowCursor> cursor = NewTimerCursor(view, from, hurried);
  TurnMeter turn;
  for (size_t steps = 0, bytes = 0;; ++steps, cursor->NextKey()) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done()) break;
    const RowView& timer = cursor->row();
    const bool is_set = timer.kind != RowKind::kDelete;
    if (TimerDue(timer.key) > (is_set ? now : now + kLookAhead) || steps == kStepsPerRound ||
        keys.size() == kKeysPerRound || bytes >= kKeyBytesPerRound) {
      next = timer.key;
      break;
    }
    if (is_set) bytes += keys.emplace_back(TimerRowKey(timer.key)).size();
    if (turn.Spend(0)) co_await Yield();
  }
  // A blind write leaves its key's timer behind, so a key may have several.
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  co_return keys;
}

Task<Result<Harvest>> PlanRound(ViewPtr view, std::string from, Timestamp now, bool hurried) {
  Harvest round;
  CO_ASSIGN_OR_RETURN(std::vector<std::string> keys,
                      co_await DueKeys(*view, from, now, hurried, round.next));
  const OpKind kind = PLANTED_BUG("timer_deletes_renewed_key") ? OpKind::kDel : OpKind::kReap;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i % kKeysPerCommit == 0) round.proposals.push_back({.command = Commit{}});
    std::get<Commit>(round.proposals.back().command).ops.push_back({kind, std::move(keys[i])});
  }
  for (Proposal& proposal : round.proposals) {
    CO_ASSIGN_OR_RETURN(proposal.evidence,
                        co_await Gather(view, std::get<Commit>(proposal.command)));
  }
  co_return round;
}

}  // namespace

Reaper::Reaper(const ViewCell& views, Executor& reading, Handlers handlers)
    : views_(views), reading_(reading), handlers_(std::move(handlers)), next_(NoTimer()) {
  const ViewPtr view = views.Load();
  if (HasTimers(*view) && !PLANTED_BUG("new_leader_forgets_timers")) {
    next_ = TimerKey(view->state->timer_horizon + 1us);
  }
  tasks_.Spawn(Loop());
}

void Reaper::OnApplied(std::span<const Verdict> verdicts) {
  for (const Verdict& verdict : verdicts) {
    if (verdict.id.origin == kOwnOrigin) Answer(verdict);
    for (const Mutation& mutation : verdict.mutations) {
      if (mutation.space != Space::kTimers || mutation.kind == RowKind::kDelete) continue;
      if (mutation.key < first_new_) first_new_ = mutation.key;
      if (mutation.key >= next_) continue;
      next_ = mutation.key;
      wake_.Notify();
    }
  }
}

void Reaper::Answer(const Verdict& verdict) {
  const auto awaited = awaited_.extract(verdict.id.sequence);
  if (!awaited) return;
  if (!verdict.refusal) expired_keys.Add(verdict.receipt.number);
  awaited.mapped().Set(verdict.refusal ? Result<Receipt>(*verdict.refusal) : verdict.receipt);
}

// A timer that is not applied yet is due after its own commit, and so after the View.
Timestamp Reaper::horizon() const {
  return std::min(TimerDue(next_) - 1us, views_.Load()->applied_ts());
}

Task<> Reaper::Loop() {
  const auto pauses = [] { return Backoff(100ms, 10s); };
  Backoff backoff = pauses();
  for (bool hurried = false;;) {
    const Timestamp due = TimerDue(next_);
    if (due == Timestamp::Max()) {
      co_await wake_.WaitUntil(Instant::max());
      continue;
    }
    if (const Duration left = due - handlers_.read_clock().ts; left > 0s) {
      co_await wake_.WaitUntil(Now() + std::min(left, kLongestSleep));
      continue;
    }
    if (due > views_.Load()->applied_ts()) handlers_.write_soon();
    const Result<bool> more = co_await ReapSome(hurried);
    hurried = more.ok() && *more;
    if (more.ok()) {
      backoff = pauses();
      if (!hurried) co_await Sleep(kRoundPause);
    } else {
      spdlog::warn("deleting expired keys failed, and will be tried again: {}", more.error());
      co_await backoff.Wait();
    }
  }
}

Task<Result<bool>> Reaper::ReapSome(bool hurried) {
  const Timestamp now = handlers_.read_clock().ts;
  first_new_ = NoTimer();
  auto planning = RunOn(reading_, [view = views_.Load(), from = next_, now, hurried] {
    return Within(Now() + kReadPatience, PlanRound(view, from, now, hurried));
  });
  CO_ASSIGN_OR_RETURN(Harvest round, co_await planning);
  PAUSE_POINT("reaper.planned");
  std::vector<Future<Result<Receipt>>> verdicts;
  verdicts.reserve(round.proposals.size());
  for (Proposal& proposal : round.proposals) verdicts.push_back(Propose(std::move(proposal)));
  for (const Future<Result<Receipt>>& verdict : verdicts) {
    CO_ASSIGN_OR_RETURN(const Receipt receipt, co_await verdict);
    if (receipt.ts < now) co_return false;  // The clock was slewed back, so some may be left.
  }
  next_ = std::min(round.next, first_new_);
  co_return TimerDue(round.next) <= now;
}

Future<Result<Receipt>> Reaper::Propose(Proposal proposal) {
  proposal.id = {kOwnOrigin, ++sequence_};
  proposal.steady_deadline = handlers_.read_clock().steady() + kRequestTimeout;
  Future<Result<Receipt>> verdict = awaited_[sequence_].future();
  handlers_.propose(std::move(proposal));
  return verdict;
}

}  // namespace varve
