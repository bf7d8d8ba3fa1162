#pragma once

#include <atomic>
#include <map>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>

#include "base/types.h"
#include "store/directory/store_owner.h"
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

  const StoreOwner& owner() const { return owner_; }

  // Has the file system stamp the top folder with its date.
  Result<struct stat> Touch() const;

  // Gives the next sweep the file system's date, from a file that it has just stamped.
  void NoteDate(const struct stat& stamped) { date_ = stamped.st_mtime; }

  // Removes what these calls have seen unchanged for a minute, or is a minute older than that date,
  // whichever process made it. It uses no node's wall clock. One thread calls.
  void Tidy(Instant now);
  // For a full store that no process watches for so long, as one of backups. Removes what is
  // a minute old by the file system's own clock.
  void RemoveOld() const;

 private:
  using State = std::pair<std::string, time_t>;  // A name, and when it was modified.
  using Sightings = std::map<State, Instant>;    // When each was first seen.

  Status MakeFolder(const std::string& folder) const;
  void Sweep(const std::string& folder, absl::FunctionRef<bool(const State&)> abandoned) const;

  const File& root_;
  const StoreOwner owner_{root_};
  std::atomic<uint64_t> next_;
  std::atomic<time_t> date_ = 0;
  Instant swept_at_ = kLongAgo;
  Sightings sightings_;
};

}  // namespace varve
