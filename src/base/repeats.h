#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>

#include <absl/container/flat_hash_set.h>

namespace varve {

// The first element that equals an earlier one. Ascending elements need no memory.
template <std::ranges::forward_range Range>
std::optional<std::ranges::range_value_t<Range>> FirstRepeat(Range range) {
  if (std::ranges::adjacent_find(range, std::greater_equal()) == range.end()) return std::nullopt;
  absl::flat_hash_set<std::ranges::range_value_t<Range>> seen;
  seen.reserve(std::ranges::distance(range));
  for (const auto& element : range) {
    if (!seen.insert(element).second) return element;
  }
  return std::nullopt;
}

}  // namespace varve
