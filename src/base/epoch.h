#pragma once

#include <cstdint>

namespace varve {

// One leader's reign, and the name of its directory in the log.
struct Epoch {
  int64_t number = 0;
  uint64_t nonce = 0;

  friend bool operator==(const Epoch&, const Epoch&) = default;
};

}  // namespace varve
