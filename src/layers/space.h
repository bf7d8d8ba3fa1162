#pragma once

#include <cstdint>

namespace varve {

// Ingest and checkpoints hold two separate sets of keys.
enum class Space : uint8_t {
  kRows,    // The users' keys.
  kTokens,  // One inline row for each write that carried a token, until the token horizon.
  kLast = kTokens,
};

}  // namespace varve
