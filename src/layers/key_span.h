#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace varve {

// The keys from `first` on, and before `end`.
struct KeySpan {
  bool EndsBefore(std::string_view key) const { return end && *end <= key; }

  std::string first;
  std::optional<std::string> end;
};

// Rough bounds on a set of keys. It keeps only their first four bytes, so it gives no key away.
struct KeyHull {
  static uint32_t HeadOf(std::string_view key) {
    uint32_t head = 0;
    for (size_t i = 0; i < sizeof(head); ++i) {
      head = head << 8 | (i < key.size() ? static_cast<uint8_t>(key[i]) : 0);
    }
    return head;
  }

  void Add(std::string_view key) { Add({HeadOf(key), HeadOf(key)}); }
  void Add(KeyHull other) { *this = {std::min(least, other.least), std::max(most, other.most)}; }
  bool MayMeet(const KeySpan& keys) const {
    return std::max(least, HeadOf(keys.first)) <=
           std::min(most, keys.end ? HeadOf(*keys.end) : UINT32_MAX);
  }

  uint32_t least = UINT32_MAX;
  uint32_t most = 0;
};

}  // namespace varve
