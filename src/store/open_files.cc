#include "store/open_files.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace varve {
namespace {

// Leaves most of the process's descriptors to its connections.
size_t MaxOpenFiles() {
  constexpr size_t kMost = 8192;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(limit.rlim_cur / 8, kMost);
}

}  // namespace

OpenFiles::OpenFiles() : files_per_shard_(std::max<size_t>(MaxOpenFiles() / kShards, 1)) {}

std::shared_ptr<const File> OpenFiles::Find(const std::string& name) {
  Shard& shard = ShardOf(name);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.files.find(name);
  if (found == shard.files.end()) return nullptr;
  found->second.last_use = ++shard.uses;
  return found->second.file;
}

std::optional<Bytes> OpenFiles::ReadIfResident(const std::string& name, uint64_t offset,
                                               size_t size) {
  const std::shared_ptr<const File> file = Find(name);
  return file ? file->ReadIfResident(offset, size) : std::nullopt;
}

Result<std::shared_ptr<const File>> OpenFiles::Open(const File& directory,
                                                    const std::string& name) {
  if (auto file = Find(name)) return file;
  ASSIGN_OR_RETURN(File opened, directory.Open(name, O_RDONLY));
  posix_fadvise(opened.fd(), 0, 0, POSIX_FADV_RANDOM);
  auto file = std::make_shared<const File>(std::move(opened));

  // Closing a deleted file can take long, so here and below it happens after the lock is released.
  Files::node_type evicted;
  Shard& shard = ShardOf(name);
  const std::lock_guard lock(shard.mutex);
  if (shard.files.size() >= files_per_shard_) {
    const auto last_use = [](const Files::value_type& named) { return named.second.last_use; };
    evicted = shard.files.extract(std::ranges::min_element(shard.files, {}, last_use));
  }
  shard.files.try_emplace(name, Entry{file, ++shard.uses});
  return file;
}

void OpenFiles::Forget(const std::string& name) {
  Files::node_type forgotten;
  Shard& shard = ShardOf(name);
  const std::lock_guard lock(shard.mutex);
  forgotten = shard.files.extract(name);
}

void OpenFiles::CloseDeleted() {
  for (Shard& shard : shards_) {
    std::unique_lock lock(shard.mutex);
    const Files files = shard.files;
    lock.unlock();
    for (const auto& [name, entry] : files) {
      if (entry.file->Deleted()) Forget(name);
    }
  }
}

OpenFiles::Shard& OpenFiles::ShardOf(const std::string& name) {
  return shards_[std::hash<std::string>()(name) % kShards];
}

}  // namespace varve
