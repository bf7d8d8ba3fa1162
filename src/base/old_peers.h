#pragma once

#include <atomic>

#include "base/types.h"

namespace varve {

// A node of 0.3.0 proves only the store's secret, and not the password. This says whether that is
// still enough, as it must be while an upgrade rolls. Any thread may use it.
struct OldPeers {
  enum class Welcome : uint8_t {
    kFull,    // This node, too, dials with the secret alone, unless that is refused.
    kEnding,  // It dials with the password, but still takes either proof.
    kNone,    // It takes no link without the password, and closes those that it has.
  };

  std::atomic<Welcome> welcome = Welcome::kNone;
  std::atomic<Instant> heard_at = kLongAgo;
};

}  // namespace varve
