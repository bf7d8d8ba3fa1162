// The quantities that must never be mixed up, each with its own type.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>
#include <utility>

#include <fmt/format.h>

namespace varve {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::microseconds;

// A reading of one process's monotonic clock. It means nothing to any other process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, std::chrono::nanoseconds>;

// Before every reading, yet near enough that subtracting it cannot overflow.
inline constexpr Instant kLongAgo{-std::chrono::hours(24 * 365)};

// A position in some order. `Step` is the distance between two positions.
template <typename Tag, typename Step = int64_t>
struct Ordinal {
  int64_t value = 0;

  static constexpr Ordinal Max() { return {std::numeric_limits<int64_t>::max()}; }

  friend constexpr auto operator<=>(Ordinal, Ordinal) = default;
  friend constexpr Ordinal operator+(Ordinal a, Step step) { return {a.value + step / Step{1}}; }
  friend constexpr Ordinal operator-(Ordinal a, Step step) { return {a.value - step / Step{1}}; }
  friend constexpr Step operator-(Ordinal a, Ordinal b) { return Step{a.value - b.value}; }

  template <typename H>
  friend H AbslHashValue(H state, Ordinal ordinal) {
    return H::combine(std::move(state), ordinal.value);
  }
};

// Microseconds since 1970 on the cluster's clock. As a version, zero means "absent".
using Timestamp = Ordinal<struct TimestampTag, Duration>;
// A record's place in the log. Slots start at 1 and rise across epochs.
using Slot = Ordinal<struct SlotTag>;
using CheckpointId = Ordinal<struct CheckpointIdTag>;

// Drawn at random by `init`. Every checksum covers it, so another cluster's bytes never pass.
struct ClusterId {
  uint64_t value = 0;
  friend bool operator==(ClusterId, ClusterId) = default;
};

constexpr Duration Elapsed(Instant from, Instant to) {
  return std::chrono::duration_cast<Duration>(to - from);
}

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

}  // namespace varve

template <typename Tag, typename Step>
struct fmt::formatter<varve::Ordinal<Tag, Step>> : fmt::formatter<int64_t> {
  auto format(varve::Ordinal<Tag, Step> ordinal, fmt::format_context& context) const {
    return fmt::formatter<int64_t>::format(ordinal.value, context);
  }
};
