#include "sim/run/error_rules.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "base/limits.h"

namespace varve::sim {
namespace {

using enum Excuse;
using enum Asker;
using Code = ErrorCode;
using List = std::vector<Excuse>;

// A write that cannot be judged by then is refused.
constexpr Duration kJudgeTimeout = 2900ms;

List operator+(List a, const List& b) {
  a.insert(a.end(), b.begin(), b.end());
  return a;
}

// How long commits must have been late before a node sheds any.
Duration TimeToShed(const Tuning& tuning) {
  return std::min(tuning.shedding.longest_delay, tuning.shedding.late_span);
}

// A commit with this long left may be passed over for a newer one.
Duration TimeToPassOver(const Tuning& tuning) {
  return std::max(tuning.lateness.most_time_to_judge, tuning.lateness.most_time_after_miss);
}

// How long a large value may wait for its upload to begin.
Duration TimeToBeginUpload(const Tuning& tuning) {
  return kRequestTimeout - tuning.pipeline.upload_and_commit_time;
}

// A write's deadline rests on its node's last news of the leader's clock, and is early by as much
// as the way delayed that news. A pause of the node counts only if it stopped the node's clock,
// and no host clock says for how long.
ErrorRule PastEarlyDeadline(std::string_view text, List excuses) {
  std::ranges::replace(excuses, kFrozen, kClockStopped);
  return {Code::kOverloaded, text, kWriter, std::move(excuses), kJudgeTimeout, kJudgeTimeout};
}

ErrorRule OrPlace(ErrorRule rule) {
  rule.fails_places = true;
  return rule;
}

}  // namespace

std::vector<ErrorRule> ErrorRules(const Plan& plan) {
  const auto to_shed = plan.Range(TimeToShed);
  const Duration passed = plan.Range(TimeToPassOver).max;
  // The node cannot be current with a leader.
  const List lag = {kDown,       kFrozen,   kCutOff,      kLinksNarrow,    kIngestFull,
                    kCatchingUp, kElection, kLeaderUnfit, kLeaderSplitting};
  const List read = lag + List{kReadHeld};
  const List fetch = {kFrozen, kReadHeld, kDataSlow, kFetching, kAskingPeers, kSeekingCheckpoint};
  const List upload = {kFrozen, kDataSlow, kDataFailed};
  const List judge = {kLeaderIngestFull, kLeaderFetching};
  const List jump = {kLogGarbled, kOutrun};
  const List write = lag + upload + judge + List{kWriteHeld, kFetching, kAskingPeers};
  const auto unsent = [&](Code code, std::string_view text) {
    return ErrorRule{code, text, kWriter, write, kJudgeTimeout, 0s, {}, passed};
  };
  return {
      {Code::kUnknown, "connection was lost", kAny, {kDown, kHungUp}},
      OrPlace({Code::kUnknown, "verdict did not arrive", kWriter, write, kRequestTimeout}),
      OrPlace({Code::kUnknown, "skipped part of the log", kWriter, lag, 0s, 0s, lag}),
      // It also jumps to get past a damaged record, or off a checkpoint that was collected under
      // it.
      OrPlace({Code::kUnknown, "skipped part of the log", kWriter, jump, 0s, 0s, jump}),
      OrPlace(unsent(Code::kNoLeader, "could not reach a leader")),
      {Code::kNoLeader, "leader is new", kWriter, {kElection, kLeaderUnfit}},
      {Code::kUnknown, "no successor yet", kWriter, lag, 15s},
      // The pause may have begun before the write came.
      {Code::kLagging, "long pause", kWriter, {kFrozen}, kLongPause, kLongPause},
      {Code::kLagging, "behind other requests", kWriter, write + fetch, kTransferTimeout},
      {Code::kLagging, "not been current", kReader, read, kMaxLag - kLongestHeartbeat, kMaxLag},
      // Also for a read that caught up, but too late to fetch what it needed.
      {Code::kLagging, "could not catch up", kReader, read + fetch, kRequestTimeout},
      {Code::kLagging, "waited in vain", kReader, read, kRequestTimeout},
      // F10: a node that may have been frozen refuses the writes that it holds, with no wait.
      OrPlace({Code::kUnknown, "verdict did not arrive", kWriter, {kUnsureOfTime}}),
      OrPlace({Code::kLagging, "long pause", kWriter, {kUnsureOfTime}}),
      {Code::kOverloaded, "no room now", kReader, {kFrozen, kReadHeld}, kTransferTimeout},
      OrPlace({Code::kOverloaded, "node's queue", kCommitter, {kQueueFull}}),
      OrPlace({Code::kOverloaded, "leader's queue", kCommitter, {kLeaderQueueFull}}),
      {Code::kOverloaded, "offered more writes", kWriter, write, to_shed.min, to_shed.max},
      OrPlace(unsent(Code::kOverloaded, "too busy")),
      OrPlace({Code::kOverloaded, "could not take", kWriter, write, kJudgeTimeout}),
      OrPlace({Code::kOverloaded, "too late", kWriter, write, kJudgeTimeout}),
      OrPlace(PastEarlyDeadline("could not take", write)),
      OrPlace(PastEarlyDeadline("too late", write)),
      {Code::kUnavailable, "simulated store", kReader, {kDataFailed}},
      {Code::kUnavailable, "simulated store", kWriter, {kDataFailed, kLeaderDataFailed}},
      {Code::kUnavailable, "drives are away", kReader, {kDataFailed}},
      // The store has hidden the root of the checkpoint that replaced the object.
      {Code::kUnavailable, "drives are away", kReader, {kLogFaulty}, 0s, 0s, {kOutdated}},
      {Code::kUnavailable, "drives are away", kWriter, {kDataFailed, kLeaderDataFailed}},
      {Code::kUnavailable, "answer in time", kReader, fetch + lag, kRequestTimeout, 0s,
       fetch + List{kDataFailed}},
      {Code::kUnavailable, "answer in time", kWriter, upload + List{kLeaderFetching},
       kRequestTimeout / 2},
      {Code::kUnavailable, "was not tried", kReader, fetch, kRequestTimeout},
      {Code::kUnavailable, "behind with large values", kWriter, upload,
       plan.Range(TimeToBeginUpload).min},
      {Code::kUnavailable, "took too long", kWriter, write, 500ms, 500ms},
      {Code::kUnavailable, "could not be copied", kCommitter,
       write + fetch + List{kDataGarbled, kOutdated}},
      {Code::kUnavailable, "exists", kWriter, {kDataGarbled, kDataFailed}},
      {Code::kUnavailable, "no new checkpoint", kWriter, lag, 2 * kMaxLag - kLongestHeartbeat,
       2 * kMaxLag},
      {Code::kInvalid, "no age can be counted", kReader, {kTimeInDoubt}},
      {Code::kInvalid, "the log does not show", kReader, {kTimeInDoubt}},
      {Code::kFull, "", kWriter, {kStoreFull}},
      OrPlace({Code::kCorrupt, "log/", kAny, {kLogGarbled}}),
      OrPlace({Code::kCorrupt, ".start", kAny, {kLogGarbled}}),
      {Code::kCorrupt, "roots/", kAny, {kLogGarbled}},
      {Code::kCorrupt, "tables/", kReader, {kDataGarbled}},
      {Code::kCorrupt, "blobs/", kReader, {kDataGarbled}},
      {Code::kCorrupt, "tables/", kWriter, {kLeaderDataGarbled}},
  };
}

void ErrorTally::AddAtomically(const ErrorTally& other) {
  for (size_t rule = 0; rule < kMostRules; ++rule) {
    Counts& sum = rules.at(rule);
    const Counts& more = other.rules.at(rule);
    for (size_t i = 0; i < kExcuses; ++i) std::atomic_ref(sum.errors.at(i)) += more.errors.at(i);
    std::atomic_ref(sum.moments) += more.moments;
    std::atomic_ref(sum.excused_moments) += more.excused_moments;
  }
}

void ErrorTally::Print() const {
  const auto percent = [](uint64_t part, uint64_t whole) {
    return 100.0 * static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
  };
  for (size_t i = 0; const ErrorRule& rule : ErrorRules({.nodes = {{}}})) {
    const auto& [errors, moments, excused_moments] = rules.at(i++);
    const uint64_t total = std::reduce(errors.begin(), errors.end());
    fmt::print("{:>8} {} \"{}\"{}: no excuse {:.1f}% of the time\n        ", total,
               ErrorWord(rule.code), rule.text, rule.asker >= kWriter ? ", to a write" : "",
               percent(moments - excused_moments, moments));
    for (size_t excuse = 0; excuse < kExcuses; ++excuse) {
      if (const double share = percent(errors.at(excuse), total); share >= 0.5) {
        fmt::print(" {:.0f}% {};", share, kExcuseNames.at(excuse));
      }
    }
    fmt::print("\n");
  }
}

}  // namespace varve::sim
