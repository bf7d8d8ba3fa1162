#pragma once

#include <memory>
#include <string>

#include "store/backend.h"
#include "store/open_store.h"

namespace varve {

// A store in a directory, local or shared.
Result<std::unique_ptr<Backend>> OpenDirectoryBackend(const std::string& path,
                                                      const StoreOptions& options);

}  // namespace varve
