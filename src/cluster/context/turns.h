#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/executor.h"

namespace varve {

// The turns to lead that nodes have been given in the last minute, as the log shows them.
class Turns {
 public:
  // The node has begun an epoch, or has been named to.
  void Note(const std::string& name) {
    std::erase_if(given_at_, [](const auto& turn) { return Now() > turn.second + kMemory; });
    given_at_[name] = Now();
  }

  std::optional<Instant> Last(const std::string& name) const {
    const auto turn = given_at_.find(name);
    if (turn == given_at_.end() || Now() > turn->second + kMemory) return std::nullopt;
    return turn->second;
  }

 private:
  static constexpr Duration kMemory = 1min;

  std::map<std::string, Instant> given_at_;
};

}  // namespace varve
