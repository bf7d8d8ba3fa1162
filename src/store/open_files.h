#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "store/file.h"

namespace varve {

// A bounded set of open files, so that reading one costs a single system call. The one that has
// gone unused for longest makes room. Any thread may call.
class OpenFiles {
 public:
  OpenFiles();

  // Opens the file for reads at random places, unless it is open already.
  Result<std::shared_ptr<const File>> Open(const File& directory, const std::string& name);
  // Never blocks: gives the range if the file is open and File::ReadIfResident gives it.
  std::optional<Bytes> ReadIfResident(const std::string& name, uint64_t offset, size_t size);
  void Forget(const std::string& name);
  // Closes the files that any node has deleted, which gives their space back.
  void CloseDeleted();

 private:
  static constexpr size_t kShards = 32;

  struct Entry {
    std::shared_ptr<const File> file;
    uint64_t last_use = 0;
  };
  using Files = absl::flat_hash_map<std::string, Entry>;
  struct alignas(64) Shard {
    std::mutex mutex;
    Files files;
    uint64_t uses = 0;
  };

  std::shared_ptr<const File> Find(const std::string& name);
  Shard& ShardOf(const std::string& name);

  size_t files_per_shard_;
  std::array<Shard, kShards> shards_;
};

}  // namespace varve
