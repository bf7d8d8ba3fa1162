#include "store/open_files.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>

#include "base/envelope.h"

namespace varve {

size_t StoreDescriptors() {
  constexpr size_t kMost = 8192;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(limit.rlim_cur / 8, kMost);
}

OpenFiles::OpenFiles() : files_per_shard_(std::max<size_t>(StoreDescriptors() / kShards, 1)) {}

OpenFiles::Key OpenFiles::KeyOf(std::string_view name) {
  return {Checksum(name, 0), Checksum(name, 1)};
}

const OpenFiles::Entry* OpenFiles::Shard::Find(const Key& key) {
  const auto found = files.find(key);
  if (found == files.end()) return nullptr;
  std::atomic_ref(found->second.last_use).store(++uses, std::memory_order_relaxed);
  return &found->second;
}

void OpenFiles::Shard::Add(const Key& key, const std::shared_ptr<const File>& file) {
  files.try_emplace(key, Entry{file, file->fd(), ++uses});
}

// Closing a deleted file can take long. So this borrows the file under the lock, and is never its
// last owner, and the others close files after they have released the lock.
bool OpenFiles::ReadIfResident(std::string_view name, uint64_t offset, std::span<char> out) {
  const Key key = KeyOf(name);
  Shard& shard = ShardOf(key);
  const std::shared_lock lock(shard.mutex);
  const Entry* entry = shard.Find(key);
  return entry != nullptr && varve::ReadIfResident(entry->fd, offset, out);
}

Result<std::shared_ptr<const File>> OpenFiles::Open(const File& directory,
                                                    const std::string& name) {
  const Key key = KeyOf(name);
  Shard& shard = ShardOf(key);
  if (const std::shared_lock lock(shard.mutex); const Entry* entry = shard.Find(key)) {
    return entry->file;
  }
  ASSIGN_OR_RETURN(File opened, directory.Open(name, O_RDONLY));
  posix_fadvise(opened.fd(), 0, 0, POSIX_FADV_RANDOM);
  // Noting the time of a read can wait for the journal. Only the file's owner may turn that off.
  fcntl(opened.fd(), F_SETFL, O_NOATIME);
  auto file = std::make_shared<const File>(std::move(opened));

  Files::node_type evicted;
  const std::lock_guard lock(shard.mutex);
  if (shard.files.size() >= files_per_shard_) {
    const auto last_use = [](const Files::value_type& named) { return named.second.last_use; };
    evicted = shard.files.extract(std::ranges::min_element(shard.files, {}, last_use));
  }
  shard.Add(key, file);
  return file;
}

void OpenFiles::KeepIfRoom(std::string_view name, File file) {
  const Key key = KeyOf(name);
  Shard& shard = ShardOf(key);
  const std::unique_lock lock(shard.mutex, std::try_to_lock);
  if (!lock || shard.files.size() >= files_per_shard_ || shard.files.contains(key)) return;
  shard.Add(key, std::make_shared<const File>(std::move(file)));
}

void OpenFiles::Forget(const Key& key) {
  Files::node_type forgotten;
  Shard& shard = ShardOf(key);
  const std::lock_guard lock(shard.mutex);
  forgotten = shard.files.extract(key);
}

Duration OpenFiles::CloseDeleted() {
  constexpr size_t kFilesAtOnce = 512;
  size_t shards = 0;
  for (size_t seen = 0; shards < kShards && seen < kFilesAtOnce; ++shards) {
    Shard& shard = shards_[next_shard_++ % kShards];
    std::vector<std::pair<Key, std::shared_ptr<const File>>> files;
    std::shared_lock lock(shard.mutex);
    files.reserve(shard.files.size());
    for (const auto& [key, entry] : shard.files) files.emplace_back(key, entry.file);
    lock.unlock();
    for (const auto& [key, file] : files) {
      if (file->Deleted()) Forget(key);
    }
    seen += files.size();
  }
  return Duration(1s) * shards / kShards;
}

}  // namespace varve
