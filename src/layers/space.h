#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace varve {

// Ingest and checkpoints hold separate sets of keys. Each has a SpaceRule.
enum class Space : uint8_t {
  kRows,     // The users' keys.
  kTokens,   // One inline row for each write that carried a token, until the token horizon.
  kTimers,   // One empty row for each row that will expire. See timer.h. From format 4.
  kEntries,  // Of the indexes. See index/entry.h. From format 4.
  kLast = kEntries,
};

inline constexpr std::array kSpaces = {Space::kRows, Space::kTokens, Space::kTimers,
                                       Space::kEntries};
// The first few, whose rows go through the log and ingest.
inline constexpr std::array kLoggedSpaces = {Space::kRows, Space::kTokens, Space::kTimers};
static_assert(kSpaces.size() == static_cast<size_t>(Space::kLast) + 1);

// One value for each space.
template <typename T>
struct BySpace {
  constexpr T& operator[](Space space) { return values[static_cast<size_t>(space)]; }
  constexpr const T& operator[](Space space) const { return values[static_cast<size_t>(space)]; }

  std::array<T, kSpaces.size()> values;
};

// Takes them in the order of kSpaces, and does not compile if one is left out.
template <typename T, typename... Others>
constexpr BySpace<T> ForEachSpace(T first, Others... others) {
  static_assert(1 + sizeof...(others) == kSpaces.size(), "every space needs a value");
  return {{std::move(first), std::move(others)...}};
}

}  // namespace varve
