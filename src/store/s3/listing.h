#pragma once

#include <string>
#include <vector>

#include "store/s3/channel.h"

namespace varve {

// Store::List. Call it on the channel's executor.
Task<Result<std::vector<ObjectInfo>>> ListObjects(S3Channel& channel, std::string prefix,
                                                  NameRange range);

// At most `count` of the first objects under `prefix`, from one request.
Task<Result<std::vector<ObjectInfo>>> ListFirstObjects(S3Channel& channel, std::string prefix,
                                                       int count);

}  // namespace varve
