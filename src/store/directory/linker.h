#pragma once

#include <memory>

#include "store/copier.h"
#include "store/file.h"

namespace varve {

// Linux makes no hard link from one mount to another, even of the same file system.
Result<bool> AreOnOneMount(const File& one, const File& other);

// Copies by hard links, between the top directories of two stores on one mount.
Result<std::unique_ptr<Copier>> OpenLinker(File from, File to);

}  // namespace varve
