#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "client/info.h"

namespace varve::client {

// A node's reply to OWNERS.
struct Routes {
  struct Range {
    std::string first_key;
    std::string owner;  // Empty if its keys go by slot.
  };

  static Result<Routes> Parse(std::string_view reply);

  // The address of the node that has the rows from this key on. Empty if there is none.
  const std::string& OwnerOfRange(std::string_view key) const;
  // The same for one key, and its value.
  const std::string& OwnerOf(std::string_view key) const;

  std::vector<NodeEntry> nodes;  // Those that a client should use.
  std::vector<Range> ranges;
  std::vector<std::string> slots;
};

// Finds the few keys that take so many of a client's reads that their owner would be swamped. Every
// node soon has those in memory, so they need no routing. No other key gets much over 0.5%.
class HotKeys {
 public:
  // Notes a read.
  bool IsHot(std::string_view key);

 private:
  struct Streak {
    size_t hash = 0;
    uint8_t repeats = 0;
  };

  std::array<Streak, 256> streaks_;
};

}  // namespace varve::client
