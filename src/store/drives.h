// What follows from MinIO's account of its drives. None of it does anything in a store that reports
// fewer than two.
#pragma once

#include <functional>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// An object that MinIO wrote while drives were away may have no redundancy, and it gets that back
// only when it is asked for, once all have returned. This asks for the store's newest objects.
Task<> HealNewest(Store& store);

// Asks for every object, the newest first, after each outage of a drive. It does so too when this
// node comes to lead, since nobody may have been watching.
Task<> HealAfterOutages(Store& store, std::function<bool()> leading);

}  // namespace varve
