// What is said on a link to PeerService::kMerge. The leader dials one for each order, so no reply
// can be taken for another's (C4). Either end gives the order up by closing the link.
#pragma once

#include <cstdint>
#include <optional>

#include "compaction/part.h"

namespace varve {

// The first has the order. The owner answers each at once, to show that it runs.
struct ToOwner {
  std::optional<PartOrder> order;
  uint64_t bytes_per_second = 0;
  OptionalFields optional_fields;
};

// The last has what was written.
struct FromOwner {
  std::optional<WrittenPart> written;
  OptionalFields optional_fields;
};

}  // namespace varve
