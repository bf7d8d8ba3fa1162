#pragma once

#include <string_view>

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

// Fails with kInvalid, naming `feature`, while release 0.4.0 may still run in a cluster whose state
// has this format. Ask before storing or sending anything that it would drop or misread. A format
// never falls, so a yes from any View holds for good.
inline Status RequireFormat4(FormatNumber format, std::string_view feature) {
  if (format >= 4) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "{} needs format 4, and the cluster is in format {}. Upgrade every node, and "
                   "then send UPGRADE 4",
                   feature, format);
}

inline bool HasExpiry(FormatNumber format) { return RequireFormat4(format, "expiry").ok(); }

}  // namespace varve
