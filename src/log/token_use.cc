#include "log/token_use.h"

#include "base/codec.h"

namespace varve {

Result<TokenUse> DecodeTokenUse(std::string_view payload) {
  Result<TokenUse> use = Decode<TokenUse>(Bytes::Copy(payload));
  // Before format 3 a payload ended where the deadline now begins.
  return use.ok() ? use : Decode<TokenUse>(Bytes(std::string(payload) + '\0'));
}

Timestamp DeadlineOfToken(std::string_view payload) {
  const Result<TokenUse> use = DecodeTokenUse(payload);
  return use.ok() ? use->deadline : Timestamp{};
}

}  // namespace varve
