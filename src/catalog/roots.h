#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/optional_fields.h"
#include "base/task.h"
#include "layers/manifest.h"
#include "store/latch.h"
#include "store/store.h"

namespace varve {

// Where a node starts reading. Roots are written in order of number, from 1. A milestone is never
// deleted, and any other root only once the next milestone exists (L4). A store that loses old ones
// has further gaps, which must not hide the newest.
struct Root {
  int64_t number = 0;
  CheckpointRef checkpoint;
  // The checkpoint's cut. Replay starts at the next slot. The epoch is unset in a backup store, and
  // by release 0.1.0.
  Epoch cut_epoch;
  Slot cut_slot;
  // The slot that committed the checkpoint, or a later confirmed one.
  Slot confirmed;
  // No root with an older checkpoint can replace this one or follow it, so it allows deletes (L10).
  bool settled = false;
  OptionalFields optional_fields;
  // In root 1 of a store that needs latches: they choose the first start.
  std::vector<Round> rounds;
};

inline constexpr std::string_view kRootPrefix = "roots/";

// The cluster whose id is in the names of a store's roots after the first, so that no process of
// another can name them (O4). Unset in a backup store, and in one that an earlier release made.
using RootOwner = std::optional<ClusterId>;
Task<Result<RootOwner>> LoadRootOwner(Store& store, ClusterId cluster);

std::string RootName(int64_t number, RootOwner owner = {});

// Milestones are roots 1, 257, 513 and so on. Every node must agree on this, so it is no tuning.
inline constexpr int64_t kRootsToAMilestone = 256;
// The first milestone at or after this root.
constexpr int64_t MilestoneOf(int64_t number) {
  return ((number + kRootsToAMilestone - 2) / kRootsToAMilestone * kRootsToAMilestone) + 1;
}
constexpr bool MayBeDeleted(int64_t number, int64_t newest) {
  return number != MilestoneOf(number) && MilestoneOf(number) <= newest;
}

// The numbers of the store's roots above `after`, in order. A directory store reads every root's
// name for this.
Task<Result<std::vector<int64_t>>> ListRoots(Store& store, RootOwner owner = {}, int64_t after = 0,
                                             Lane lane = Lane::kLog);

// Deletes the roots that may go once `newest` is durable.
Task<Status> CollectRoots(Store& store, ClusterId cluster, int64_t newest);

Result<Root> UnsealRoot(ClusterId cluster, std::string_view name, const Bytes& object);
// Fails with kNotFound, kUnavailable or kCorrupt.
Task<Result<Root>> LoadRoot(Store& store, ClusterId cluster, int64_t number, RootOwner owner = {});

// Finds and writes roots, for one thread.
class Roots {
 public:
  // The search starts from `known`, if given.
  Roots(Store& store, ClusterId cluster, Root known = {})
      : store_(store), cluster_(cluster), known_(std::move(known)) {}

  // A root at least as new as any that existed when the call began. If the store has lost roots, it
  // may be an older one whose checkpoint and log have not been collected. Fails with kNotFound if
  // there is none. Where absence is only reported it may be any older one, until the store shows
  // the rest.
  Task<Result<Root>> Newest();

  // The newest root that comes before a lost one, or root 0. It takes two round trips if nothing
  // has changed.
  Task<Result<Root>> Advance();

  // The last root that a listing shows after those found so far, or else the newest. It takes two
  // requests however many have been written, but may miss one that existed when the call began.
  Task<Result<Root>> LastListed();

  // Writes `root` under its number. Fails with kExists if another has that.
  Task<Status> Create(Root root);

  // For a store that has no leader, which uses RootWriter. Makes `root` the newest, unless a root
  // already names that checkpoint or a later one. Returns the root that stands.
  Task<Result<Root>> Publish(Root root);

  // The newest that has been found so far.
  const Root& known() const { return known_; }

  // When the store last answered a step of a search. One may take dozens, in a row.
  Instant answered_at() const { return answered_at_; }

  // For messages, once a search has succeeded.
  std::string NameOf(int64_t number) const { return RootName(number, owner_); }

 private:
  Task<Status> LearnOwner();
  Task<Result<Root>> Search();
  Task<Result<bool>> LookFor(int64_t number);
  Status Learn(int64_t number, Result<Root> newest);
  // Keeps the highest number and the latest checkpoint, of roots and anchors alike.
  void Take(const Root& root);

  Store& store_;
  ClusterId cluster_;
  Root known_;
  int64_t found_ = 0;  // The highest number that the store is known to have held.
  Instant answered_at_ = kLongAgo;
  Instant anchors_due_ = kLongAgo;
  bool owner_known_ = false;
  RootOwner owner_;
};

}  // namespace varve
