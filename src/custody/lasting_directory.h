#pragma once

#include "base/result.h"
#include "store/file.h"

namespace varve {

// Whether a seat may rely on this directory. Fails with kInvalid if it would be lost with its
// container or boot, or if a lock there could be taken from a process that is only cut off.
Status CheckLasting(const File& directory);

}  // namespace varve
