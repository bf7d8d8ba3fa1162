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
  std::string zone;        // Nodes that may all be lost at once share one. It may be empty.
  bool keeps_log = false;  // It has a --log-dir, and so can take a seat on a durable panel.
  uint64_t cache_disk_bytes = 0;
};

// Names are 1 to 64 letters, digits, dots, dashes and underscores.
Status ValidateNodeName(std::string_view name);
// The same, but it may be empty.
Status ValidateZone(std::string_view zone);

}  // namespace varve
