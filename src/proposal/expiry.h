#pragma once

#include <cstdint>

#include "base/types.h"

namespace varve {

// Some 18,000 years from 1970. A later expiry counts as this one.
inline constexpr Timestamp kLatestExpiry{(int64_t{1} << 59) - 1};

// What a write asks for its key's expiry. The leader turns it into a timestamp, so every copy of a
// write asks the same, and no other clock has a say. As a timestamp, zero is "never".
struct Expiry {
  enum class Kind : uint8_t { kNever, kKeep, kAfter, kAt, kLast = kAt };
  // Redis's NX, XX, GT and LT. A key that never expires counts as expiring last.
  enum Condition : uint8_t { kIfNone = 1, kIfSet = 2, kIfLater = 4, kIfSooner = 8 };

  static Expiry Keep() { return {Kind::kKeep}; }
  static Expiry After(Duration lifetime) { return {Kind::kAfter, lifetime}; }
  static Expiry At(Timestamp ts) { return {Kind::kAt, ts - Timestamp{}}; }

  friend bool operator==(const Expiry&, const Expiry&) = default;

  bool names_a_time() const { return kind == Kind::kAfter || kind == Kind::kAt; }
  // Whether its conditions hold at `now`, for a key that expires at `current`.
  bool Applies(Timestamp now, Timestamp current) const;
  // When that key expires after a write at `now`. That may be in the past.
  Timestamp Resolve(Timestamp now, Timestamp current) const;

  Kind kind = Kind::kNever;
  Duration time{};  // From the commit, or from 1970.
  uint8_t conditions = 0;
  // Set by the receiving node when it has put this version's large value in a kExpire op.
  Timestamp copied_version;
};

}  // namespace varve
