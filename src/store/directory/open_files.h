#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "store/file.h"

namespace varve {

// A bounded set of open objects, so that reading one costs a single system call. Any thread may
// call, and Find never blocks.
class OpenFiles {
 public:
  OpenFiles();

  std::shared_ptr<const File> Find(const std::string& name);
  void Add(const std::string& name, std::shared_ptr<const File> file);
  void Forget(const std::string& name);
  // Closes the files that any node has deleted, which gives their space back.
  void CloseDeleted();

 private:
  static constexpr size_t kShards = 32;

  using Files = absl::flat_hash_map<std::string, std::shared_ptr<const File>>;
  struct alignas(64) Shard {
    std::mutex mutex;
    Files files;
  };

  Shard& ShardOf(const std::string& name);

  size_t files_per_shard_;
  std::array<Shard, kShards> shards_;
};

}  // namespace varve
