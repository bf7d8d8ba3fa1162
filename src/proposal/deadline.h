// A client's limit on when its command may commit.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/types.h"

namespace varve {

// A command gets kLate if it would commit after this (W8).
using NotAfter = std::optional<Timestamp>;

// Whose clock shows that a deadline has passed, when the leader's may have been frozen.
enum class DeadlineKind : uint8_t {
  kNotAfter,  // The store's. Fresh reads wait for the store while the command is on its way.
  kMaxTs,     // The deputies', while a panel sits, so that nothing waits for the store (M1).
  kLast = kMaxTs,
};

constexpr std::string_view KeywordOf(DeadlineKind kind) {
  return kind == DeadlineKind::kMaxTs ? "MAXTS" : "NOTAFTER";
}

struct Deadline {
  // Whether only the store's clock can show that it has not passed.
  bool needs_store() const { return ts && kind == DeadlineKind::kNotAfter; }

  NotAfter ts;
  DeadlineKind kind = DeadlineKind::kNotAfter;
};

// One deadline that keeps the promises of both.
inline Deadline Stricter(Deadline one, Deadline other) {
  if (!one.ts || !other.ts) return one.ts ? one : other;
  return {std::min(*one.ts, *other.ts), one.needs_store() ? one.kind : other.kind};
}

}  // namespace varve
