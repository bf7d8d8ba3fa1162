// The one budget for the leader's background work. Each chore claims a rate that grows with its
// backlog. The budget is the sum of the claims, and the chores take turns in proportion to them.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/types.h"
#include "flow/tuning.h"

namespace varve {

// What a step of compaction is for.
enum class Chore : uint8_t {
  kMerge,  // Fewer runs.
  kPurge,  // Fewer dead rows.
  kDrain,  // Fewer blobs, or fewer dead values in them.
};

inline constexpr std::array kChores = {Chore::kMerge, Chore::kPurge, Chore::kDrain};

std::string_view NameOf(Chore chore);

template <typename T>
struct ByChore {
  T& operator[](Chore chore) { return values[static_cast<size_t>(chore)]; }
  T operator[](Chore chore) const { return values[static_cast<size_t>(chore)]; }

  std::array<T, kChores.size()> values{};
};

// About how many bytes each chore has left to write. Zero only if it has nothing to do.
struct Backlog : ByChore<uint64_t> {
  bool empty() const { return std::ranges::max(values) == 0; }
};

// What clients need of background work.
struct Demand {
  // How fast they write: rows into ingest, or large values into blobs.
  double inflow_bytes_per_second = 0;
  size_t ingest_bytes = 0;
  // How long the running flush has taken, as a share of the time between checkpoints.
  double flush_intervals = 0;
  // How many runs there are, as a share of the number at which merging is forced.
  double runs_share = 0;
  // They wait for room in the store, or in its reserve.
  bool needs_room = false;
  // A client waits for the next checkpoint.
  bool awaited = false;
  // An index is being built, and until then its lookups scan.
  bool building = false;
};

struct Allowance {
  // Infinite before any writer would have to wait for it.
  double bytes_per_second = 0;
  // What set that rate, in a word of docs/operations.md.
  std::string_view reason = "none";
  Backlog backlog;
};

// It does no I/O, and reads no clock.
class Budget {
 public:
  explicit Budget(const Tuning& tuning) : tuning_(tuning) {}

  void SetBacklog(const Backlog& backlog) { backlog_ = backlog; }
  Allowance Allow(const Demand& demand) const;

  // The chore whose turn it is. Some chore must have a backlog.
  Chore Next() const;
  // Accounts for a step. Its time counts, and not its bytes, since a drain waits mostly for gets.
  void Charge(Chore chore, Duration took);

 private:
  // In multiples of the flushes' claim.
  double Claim(Chore chore) const;

  const Tuning& tuning_;
  Backlog backlog_;
  // The time that each has been due and not had. It is negative for one that has had more.
  ByChore<Duration> owed_;
};

}  // namespace varve
