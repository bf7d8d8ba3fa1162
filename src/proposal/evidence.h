// What a View showed about a commit's keys. The node that receives a write gathers it, so that cold
// lookups are spread over the cluster and never stall the leader. The leader then needs only what
// has been written since, which is in its memory (W3).
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/task.h"
#include "layers/view.h"
#include "log/token_use.h"
#include "proposal/command.h"

namespace varve {

// How many of a commit's keys are looked up side by side.
inline constexpr size_t kLookupsInFlight = 64;

// A key's newest row.
struct KeyState {
  // For a row that expires, or whose expiry an op changes. So it is sent only in format 4.
  struct Details {
    std::optional<int64_t> number;
    Timestamp expires_ts;
    // Only for a kExpire op, which writes them again.
    RowKind kind = RowKind::kDelete;
    Bytes payload;
    OptionalFields optional_fields;
  };

  Timestamp version() const { return present ? changed_ts : Timestamp{}; }
  // The value, if it is a decimal integer.
  std::optional<int64_t> number() const;
  // Zero for never. It stays set once the row has expired, until that has been cleared away.
  Timestamp expires_ts() const;
  // The row that a kExpire op is to write again, without its key.
  RowView row() const;
  // Makes it true at a later timestamp, given that nothing was written meanwhile.
  void AgeTo(Timestamp ts);

  Timestamp changed_ts;  // Of a write, a delete or an expiry. Zero if there is no row.
  bool present = false;
  // The first two are encoded as release 0.4.0's optional number.
  std::variant<std::monostate, int64_t, Details> content;
};

struct Evidence {
  // The View's applied timestamp. Zero if the lookup failed, which leaves it to the leader.
  Timestamp as_of;
  // One for each op that HasCondition, in order. None is inline, as a proposal is moved many times.
  std::vector<KeyState> keys;
  std::optional<TokenUse> token;
};

// Whether judging the op depends on its key's state.
bool HasCondition(const Commit& commit, const Op& op);
bool NeedsEvidence(const Commit& commit);
// The most memory that Gather holds while it waits for the store.
size_t LookupBytes(const Commit& commit);

// What an op of that kind needs to know of its key's newest row, as of the row's own timestamp.
KeyState StateOf(const RowView& row, OpKind kind);

// `commit` must outlive the task.
Task<Result<Evidence>> Gather(ViewPtr view, const Commit& commit);

// Tells a commit from another with the same token. Take it before separating large values.
// Copies of one write may differ in their deadlines.
uint64_t Fingerprint(const Commit& commit);

}  // namespace varve
