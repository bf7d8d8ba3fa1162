#pragma once

#include <optional>
#include <string>

#include "store/store.h"

namespace varve {

// What tells a store from a copy of its objects (O5). Nodes may reach one store by different
// addresses, and its objects may be put back where they were, so a copy differs in both hashes.
struct StorePlace {
  bool IsApartFrom(const StorePlace& other) const {
    return address != other.address && birth != other.birth;
  }

  uint64_t address = 0;  // Of the machine and the path, or of the server and the key.
  uint64_t birth = 0;    // Of one object's inode, or of its key and date.
};

// `object` is one that is never written again. Unset if the store does not show it.
Task<Result<std::optional<StorePlace>>> FindPlace(Store& store, std::string url,
                                                  std::string object);

}  // namespace varve
