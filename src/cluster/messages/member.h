#pragma once

#include <string>
#include <string_view>

#include "base/format.h"
#include "base/optional_fields.h"
#include "base/result.h"

namespace varve {

// A node, as others know it.
struct Member {
  std::string name;
  std::string client_address;  // HOST:PORT
  std::string peer_address;
  bool may_lead = true;
  FormatNumber newest_format = NewestFormat();
  OptionalFields optional_fields;
};

// Names are 1 to 64 letters, digits, dots, dashes and underscores.
Status ValidateNodeName(std::string_view name);

}  // namespace varve
