#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <shared_mutex>
#include <span>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "store/file.h"

namespace varve {

// How many descriptors a store may keep open. It leaves most of the process's to its connections.
size_t StoreDescriptors();

// A bounded set of open files, so that reading one costs a single system call. The one that has
// gone unused for longest makes room. Any thread may call.
class OpenFiles {
 public:
  OpenFiles();

  // Opens the file for reads at random places, unless it is open already.
  Result<std::shared_ptr<const File>> Open(const File& directory, const std::string& name);
  // Never blocks: takes the file if it is not open already, and no other must be closed for it.
  void KeepIfRoom(std::string_view name, File file);
  // Never blocks: reads the whole range if the file is open and the range is in the page cache.
  bool ReadIfResident(std::string_view name, uint64_t offset, std::span<char> out);
  void Forget(std::string_view name) { Forget(KeyOf(name)); }
  // Closes files that any node has deleted, which gives their space back. Each call looks at only
  // some, so as not to hold a core for long, and says when to call again to see all in a second.
  // One thread calls.
  Duration CloseDeleted();

 private:
  static constexpr size_t kShards = 32;

  // 128 bits of a name's hash. With these and the descriptor in the map, a read follows no pointer.
  using Key = std::pair<uint64_t, uint64_t>;
  struct Entry {
    std::shared_ptr<const File> file;
    int fd = -1;
    uint64_t last_use = 0;  // Readers, who share the lock, write it atomically.
  };
  using Files = absl::flat_hash_map<Key, Entry>;
  struct alignas(64) Shard {
    // Needs the lock, shared or not. Counts as a use.
    const Entry* Find(const Key& key);
    // Needs the lock.
    void Add(const Key& key, const std::shared_ptr<const File>& file);

    std::shared_mutex mutex;
    std::atomic<uint64_t> uses = 0;
    Files files;
  };

  static Key KeyOf(std::string_view name);
  Shard& ShardOf(const Key& key) { return shards_[key.first % kShards]; }
  void Forget(const Key& key);

  size_t files_per_shard_;
  size_t next_shard_ = 0;  // For CloseDeleted.
  std::array<Shard, kShards> shards_;
};

}  // namespace varve
