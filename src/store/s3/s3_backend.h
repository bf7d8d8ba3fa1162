#pragma once

#include <memory>
#include <string>

#include "flow/store_tuning.h"
#include "store/backend.h"

namespace varve {

// A store at s3://bucket/prefix, with its settings from the environment. It sends no request yet.
Result<std::unique_ptr<Backend>> OpenS3Backend(const std::string& url, const StoreTuning& tuning);

}  // namespace varve
