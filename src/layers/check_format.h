#pragma once

#include "base/format.h"
#include "base/result.h"

namespace varve {

// Fails with kInvalid if this build is too old for a store in this format. Whatever reads a
// cluster's state must ask, since a later format's objects still decode, less their new fields.
inline Status CheckFormat(FormatNumber format) {
  if (format <= NewestFormat()) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "the store is in format {}, and this release reads up to format {}. Install a "
                   "release that reads it",
                   format, NewestFormat());
}

}  // namespace varve
