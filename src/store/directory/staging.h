#pragma once

#include <atomic>
#include <string>

#include "store/file.h"

namespace varve {

// The temporary files of a directory store. They are under a name that listings skip, in folders
// that each process changes every few hundred files. Any thread may call.
//
// A file's inode comes from beside its folder's, and ext4 without a journal first steps over every
// inode that was deleted there in the last minute. In one folder for all of the log, that takes as
// long as a record's syncs, and holds a lock that every node's creates need.
class Staging {
 public:
  struct Temporary {
    std::string name;  // Under the root.
    File file;
  };

  explicit Staging(const File& root);

  // An empty file, open for writing.
  Result<Temporary> Create();

  // Removes what has been left unchanged for a minute, whichever process made it.
  void Tidy() const;

 private:
  Status MakeFolder(const std::string& folder) const;

  const File& root_;
  std::atomic<uint64_t> next_;
};

}  // namespace varve
