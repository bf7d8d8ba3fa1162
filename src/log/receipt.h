#pragma once

#include "base/types.h"

namespace varve {

// The answer to a command that took effect.
struct Receipt {
  Timestamp ts;
  // How many keys a commit deleted, or the result of its last increment, or a new pin's id.
  int64_t number = 0;
};

}  // namespace varve
