#pragma once

#include <string>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// Gets a small object in Lane::kLog, and makes it durable. Unlike a get's, its kNotFound can be
// relied on, since that comes from Exists.
Task<Result<Bytes>> FindObject(Store& store, std::string name);

}  // namespace varve
