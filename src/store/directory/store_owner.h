#pragma once

#include <optional>
#include <string>

#include "store/file.h"

namespace varve {

// The user who made a directory store. Nodes that run as that user could not read what root writes
// there, so root gives it away. For any other process, and where NFS forbids it, this does nothing.
class StoreOwner {
 public:
  explicit StoreOwner(const File& root);

  void Give(const File& made) const;
  // `folder` is under the root, and ends in "/".
  void GiveFolder(const std::string& folder) const;

 private:
  const File& root_;
  std::optional<struct stat> model_;
};

}  // namespace varve
