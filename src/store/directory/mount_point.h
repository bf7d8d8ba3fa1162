// A directory under a mount point with nothing mounted on it looks like a place for a new store.
// What is written there is hidden once the volume is back.
#pragma once

#include <string>

#include "base/result.h"

namespace varve {

// For a command that would make a store at `path` if there were none. Fails with kUnavailable if
// there is none, and the machine's settings or an earlier call show that a volume is missing.
Status CheckVolumeIsMounted(const std::string& path);

}  // namespace varve
