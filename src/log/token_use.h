#pragma once

#include <algorithm>
#include <string_view>

#include "base/result.h"
#include "log/receipt.h"

namespace varve {

// The value of a token's row.
struct TokenUse {
  // The token is forgotten once the token horizon reaches this, so it outlives its deadline (W6).
  Timestamp ages_from() const { return std::max(receipt.ts, deadline); }

  uint64_t fingerprint = 0;
  Receipt receipt;
  Timestamp deadline;  // The latest NOTAFTER that a copy of the write may have, or zero.
};

Result<TokenUse> DecodeTokenUse(std::string_view payload);
// The deadline in a token's row, or zero.
Timestamp DeadlineOfToken(std::string_view payload);

}  // namespace varve
