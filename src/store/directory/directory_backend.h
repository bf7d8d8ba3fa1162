#pragma once

#include <memory>
#include <string>

#include "store/backend.h"

namespace varve {

// A store in a directory, local or shared. With `create`, makes the directory if it is missing.
Result<std::unique_ptr<Backend>> OpenDirectoryBackend(const std::string& path, bool create);

}  // namespace varve
