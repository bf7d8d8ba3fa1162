#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace varve {

// What signs requests to S3. No part of it may reach a log or a message.
struct S3Key {
  bool operator==(const S3Key&) const = default;

  std::string id;
  std::string secret;
  std::string token;  // Empty unless the key is temporary.
  std::optional<Timestamp> expires;
};

}  // namespace varve
