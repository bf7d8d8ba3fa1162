// The record of what went wrong around the nodes in one run, and when.
#pragma once

#include <string>
#include <vector>

#include "sim/world/world.h"

namespace varve::sim {

// Later than any run ends.
inline constexpr WorldTime kForever = 24h;

// The longest time between two looks at the nodes, for the troubles that only they show.
inline constexpr Duration kLongestLook = 50ms;

// The longest that a node waits before it tries a failed request for the log again.
inline constexpr Duration kLongestRetryPause = 500ms;

// A fault, named by what it does to a node. excuses.cc says what each can explain.
enum class Harm : uint8_t {
  kDown,         // No process runs, or it is stopping.
  kFrozen,       // The process does not run.
  kTaskHeld,     // One task is held at the pause point that is the subject.
  kLinkCut,      // Its links stall or break: to the node that is the subject, or to all.
  kLinksNarrow,  // Its links carry less than clients offer.
  kWindowFull,   // On a slowed network, its writes wait for room in a small window.
  kIngestFull,   // Writes have outrun its checkpoints.
  kOutdated,     // No fault: some node has a newer checkpoint.
  kAsking,       // No fault: a question for a peer's cache, or its answer, is on its way.
  kAlarmed,      // No fault: it has just concluded that its machine was frozen for long.
  kTimeInDoubt,  // A leader has found the cluster's clock at odds with others, and had cause to.
  kHungUp,       // A client closed its connections.
  kStoreFull,    // Somebody else has taken the store's room.
  kWatchFailed,  // A reading by its watch on the store has failed, or is overdue.
  kOutrun,       // It jumped to a checkpoint whose cut it had not reached when a reader needed one.
  // The subject of these is an object's name.
  kStoreSlow,    // A request took longer than a sound store takes.
  kStoreFailed,  // A request failed. It lasts until the node's next try.
  kGarbled,      // A get gave wrong bytes.
  kDataGone,     // No fault: a get found that a table or blob had been collected.
  kSplitting,    // No fault: a batch was going out in several records.
  kFetching,     // No fault: a sound store was answering a get, or a fill awaited its pace.
};

struct Trouble {
  Harm harm = Harm::kDown;
  std::string node;  // Empty for every node.
  std::string subject;
  WorldTime from;
  WorldTime to;
};

// A freeze of a machine together with its monotonic clock (F10).
struct StoppedClock {
  std::string node;
  WorldTime from;
  WorldTime to;
  bool led = false;
};

// The time in which the log may have ended with a record that names one panel.
struct Seating {
  std::vector<std::string> members;
  bool durable = false;
  Slot last_slot;
  WorldTime from;
  WorldTime to = kForever;
};

// An epoch that a node tried to begin.
struct Candidacy {
  int64_t epoch = 0;
  std::string node;
  // When it sent its claim, and its start.
  std::vector<WorldTime> tries;
  // When it sent each of its records that reached the store.
  std::vector<WorldTime> records;
  bool won = false;
  // When the last record before its claim was first sent, and whether that was a handover.
  WorldTime last_record;
  bool handed_over = false;
};

}  // namespace varve::sim
