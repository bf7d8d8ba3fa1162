#pragma once

#include <memory>
#include <string>

#include "store/backend.h"

namespace varve {

// A store at s3://bucket/prefix, with its settings from the environment. It sends no request yet.
Result<std::unique_ptr<Backend>> OpenS3Backend(const std::string& url);

}  // namespace varve
