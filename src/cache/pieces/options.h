#pragma once

#include <optional>
#include <string>

#include "base/executor.h"
#include "base/transport.h"
#include "flow/copy_tuning.h"

namespace varve {

// How a cache reaches those of other nodes. With no executor it does not.
struct PeerAccess {
  Transport* transport = nullptr;
  Executor* executor = nullptr;  // The one that the transport's cache links belong to.
  std::string address;           // This node's, as its peers know it.
};

struct CacheOptions {
  size_t memory_bytes = 1 * kGiB;
  uint64_t disk_bytes = 0;  // Zero for no disk cache.
  std::string directory;
  // How much of a table the disk cache fetches and keeps at a time.
  uint64_t disk_unit_bytes = 1 * kMiB;
  PeerAccess peers;
  CopyTuning tuning;
  // For a clone, the id that the checksums of its tables and blobs cover.
  std::optional<ClusterId> family;
};

}  // namespace varve
