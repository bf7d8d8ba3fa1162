// What a View showed about a commit's keys. The node that receives a write gathers it, so that cold
// lookups are spread over the cluster and never stall the leader. The leader then needs only what
// has been written since, which is in its memory (W3).
#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "base/task.h"
#include "layers/view.h"
#include "log/token_use.h"
#include "proposal/command.h"

namespace varve {

// How many of a commit's keys are looked up side by side.
inline constexpr size_t kLookupsInFlight = 64;

// A key's newest row.
struct KeyState {
  Timestamp changed_ts;  // Of a write or a delete. Zero if there is no row.
  bool present = false;
  std::optional<int64_t> number;  // The value, if it is a decimal integer.

  Timestamp version() const { return present ? changed_ts : Timestamp{}; }
};

struct Evidence {
  // The View's applied timestamp. Zero if the lookup failed, which leaves it to the leader.
  Timestamp as_of;
  absl::InlinedVector<KeyState, 1> keys;  // One for each op that HasCondition, in order.
  std::optional<TokenUse> token;
};

// Whether judging the op depends on its key's state.
bool HasCondition(const Commit& commit, const Op& op);
bool NeedsEvidence(const Commit& commit);
// The most memory that Gather holds while it waits for the store.
size_t LookupBytes(const Commit& commit);

// `row` is the key's newest at or before `ts`.
KeyState StateOf(const RowView& row, Timestamp ts);

// `commit` must outlive the task.
Task<Result<Evidence>> Gather(ViewPtr view, const Commit& commit);

// Tells a commit from another with the same token. Take it before separating large values.
// Copies of one write may differ in their deadlines.
uint64_t Fingerprint(const Commit& commit);

}  // namespace varve
