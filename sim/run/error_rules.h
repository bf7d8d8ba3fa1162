// What can excuse each error that a client may get.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "sim/run/plan.h"

namespace varve::sim {

// A state of one node that explains some errors. Its name, below, says what it means.
enum class Excuse : uint8_t {
  kDown,
  kUnsureOfTime,
  kTimeInDoubt,
  kFrozen,
  kClockStopped,
  kHungUp,
  kReadHeld,
  kWriteHeld,
  kPickupHeld,
  kCutOff,
  kLinksNarrow,
  kIngestFull,
  kQueueFull,
  kStoreFull,
  kStoreLost,
  kLogFaulty,
  kLogGarbled,
  kReplaying,
  kCatchingUp,
  kOutdated,
  kSeekingCheckpoint,
  kOutrun,
  kDataSlow,
  kDataFailed,
  kDataGarbled,
  kFetching,
  kAskingPeers,
  kElection,
  kLeaderUnfit,
  kLeaderSplitting,
  kLeaderIngestFull,
  kLeaderQueueFull,
  kLeaderFetching,
  kLeaderDataFailed,
  kLeaderDataGarbled,
  kLast = kLeaderDataGarbled,
};

// "Data" is tables and blobs, and "log" all else in the store: records, roots and manifests.
inline constexpr auto kExcuseNames = std::to_array<std::string_view>({
    "down or starting",
    "noticed a freeze, or took a stalled log for one",
    "the cluster's clock has been at odds with the wall clocks",
    "frozen",
    "frozen with its only clock",
    "a client hung up",
    "a read held",
    "a write held",
    "a pickup held",
    "cut off from the leader",
    "narrow links",
    "ingest full",
    "its writes fill its queue",
    "the store full",
    "its watch on the store unanswered",
    "log requests slow or failing",
    "log garbled",
    "reading the log",
    "catching up after trouble",
    "on an old checkpoint",
    "asking the store for a newer checkpoint",
    "behind the cut of the checkpoint that it needed",
    "data requests slow",
    "data requests failing",
    "data garbled",
    "fetching data",
    "asking peers for data",
    "an election",
    "the leader unfit",
    "a batch in several records",
    "the leader's ingest full",
    "all writes fill the leader's queue",
    "the leader fetching data",
    "the leader's data requests failing",
    "the leader's data garbled",
});
inline constexpr size_t kExcuses = kExcuseNames.size();
static_assert(kExcuses == static_cast<size_t>(Excuse::kLast) + 1);

// An idle leader's last record can be this old, so lag can begin this long before its cause.
inline constexpr Duration kLongestHeartbeat = 500ms;

// A writer is anyone who changes the cluster. A committer is a writer of keys.
enum class Asker : uint8_t { kAny, kReader, kWriter, kCommitter };

struct ErrorRule {
  ErrorCode code = {};
  // Part of the message.
  std::string_view text;
  Asker asker = {};
  std::vector<Excuse> excuses;
  // The node gives the error only after waiting this long in vain, so the excuses must together
  // hold for as long, less a request's usual time. With no wait, one moment is enough.
  Duration wait{};
  // The wait may have begun this long before the request was sent.
  Duration before{};
  // Unless this is empty, one of these must also have held as the request ended.
  std::vector<Excuse> at_end;
  // The node may have given up this long before the wait ended.
  Duration foresight{};
  // The empty commit that places a read between two writes can fail in this way too.
  bool fails_places = false;
};

// An error is a violation unless some rule both matches it and excuses it.
// Only their waits depend on the plan.
std::vector<ErrorRule> ErrorRules(const Plan& plan);

// Counts for each rule. It is plain data, so that the processes of a sweep can share one.
struct ErrorTally {
  static constexpr size_t kMostRules = 48;

  struct Counts {
    // Errors, by the excuse that held longest.
    std::array<uint64_t, kExcuses> errors;
    // Sampled moments of nodes' lives, and those at which the error would have been excused.
    uint64_t moments;
    uint64_t excused_moments;
  };

  void AddAtomically(const ErrorTally& other);
  void Print() const;

  std::array<Counts, kMostRules> rules;
};

}  // namespace varve::sim
