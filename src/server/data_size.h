#pragma once

#include <cstdint>

#include "layers/view.h"

namespace varve {

// How much a View holds, found without reading any of it.
struct DataSize {
  static DataSize Of(const View& view);

  // An estimate. A key that has been rewritten since the checkpoint counts twice, and the share of
  // a table's rows that are current comes from its samples.
  int64_t keys = 0;
  // Of the checkpoint's tables and blobs, with the versions that they retain.
  uint64_t stored_bytes = 0;
};

}  // namespace varve
