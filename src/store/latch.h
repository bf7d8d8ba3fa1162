// A latch is a small object that holds a number, at first zero. It is how a store that can miss its
// own objects proves that something has not happened: whoever does the thing raises the latch
// first. A latch that cannot be read proves nothing, so deleting one is always safe (O6).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "store/absence.h"
#include "store/store.h"

namespace varve {

struct Latch {
  int64_t epoch = 0;  // The number of the epoch that it serves.
  uint64_t nonce = 0;

  friend bool operator==(const Latch&, const Latch&) = default;
};

// The latches for one attempt to choose an epoch's successor. See Runoff.
struct Round {
  Latch turnstile;
  Latch pledge;
};

// So many attempts may fail half way before an epoch's successor needs an operator.
inline constexpr size_t kRounds = 8;

inline constexpr std::string_view kLatchPrefix = "latches/";

inline bool NeedsLatches(const Store& store) { return AbsenceIn(store) == Absence::kReported; }

std::string LatchName(Latch latch);

// For an object that must be read before anything can go on.
Error NotGiven(std::string_view name);

// Fails with kUnavailable if the object is missing or damaged.
Task<Result<uint64_t>> ReadLatch(Store& store, ClusterId cluster, std::string name);
Future<Result<Copies>> WriteLatch(Store& store, ClusterId cluster, const std::string& name,
                                  uint64_t value);

// Adds new latches to `made` until it has `count`. No write to any of them is still on its way.
// After a failure, `made` keeps those that succeeded.
Task<Status> MakeLatches(Store& store, ClusterId cluster, int64_t epoch, size_t count,
                         std::vector<Latch>& made);

// Takes 2 × kRounds latches from the end of `made`.
std::vector<Round> TakeRounds(std::vector<Latch>& made);

// Asks for these objects in turn, for ever. MinIO gives a drive what it has missed only once that
// is asked for, and nobody else needs them until an election, when another drive may be away.
Task<> KeepHealed(Store& store, std::vector<std::string> names);

// Deletes the latches of the epochs before this one, whose start must be confirmed.
Task<Status> CollectLatches(Store& store, int64_t epoch);

}  // namespace varve
