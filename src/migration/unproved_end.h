#pragma once

#include "base/result.h"

namespace varve {

// The refusal of a log that has no latches, in a store that needs them (L12).
inline Error UnprovedEnd() {
  return {
      ErrorCode::kInvalid,
      "release 0.3.0 or earlier led this cluster last, and this kind of store could hide the "
      "end of its log. Stop the writers, note what NOW gives, stop every old node, and run "
      "`varve upgrade --store URL --through TS` with that timestamp. If instead you have copied "
      "the store here from a directory or from Amazon's S3, or 0.4.0 took this server for "
      "Amazon's and it is not, stop every node and run `varve takeover --store-has-moved`"};
}

}  // namespace varve
