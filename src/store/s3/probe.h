#pragma once

#include <string>

#include "store/s3/channel.h"

namespace varve {

// Writes an empty object under a new name, and deletes it in the background. Gives the version that
// the store named for it, if any. Call it on the channel's executor.
Task<Result<std::string>> WriteProbe(S3Channel& channel);

}  // namespace varve
