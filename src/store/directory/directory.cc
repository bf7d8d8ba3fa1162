#include "store/directory/directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include <absl/time/time.h>

#include "base/hooks.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr size_t kMaxEstablished = 1024;
constexpr int kMaxWrites = 3;

// "a/b/" for both "a/b/c" and "a/b/c/".
std::string ParentOf(const std::string& name) {
  return name.substr(0, name.rfind('/', name.size() - 2) + 1);
}

// A sync of the log waits for whatever the disk has queued, so a large object is handed to the disk
// a piece at a time: bulk work waits for each piece, and a client's keeps one more in flight.
//
// Clients' blobs are mostly this large only when they arrive in a flood. That would push the tables
// out of the page cache, and finding it new pages costs more than writing them.
Status WriteDurably(const File& file, std::string_view bytes, Lane lane) {
  constexpr size_t kPieceBytes = 1 * kMiB;
  constexpr size_t kUncachedBytes = 4 * kMiB;
  const unsigned flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE |
                         (lane == Lane::kBulk ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
  const auto uncache = [&] {
    if (lane != Lane::kClient || bytes.size() < kUncachedBytes) return;
    posix_fadvise(file.fd(), 0, 0, POSIX_FADV_DONTNEED);
  };
  size_t offset = 0;
  for (; lane != Lane::kLog && bytes.size() - offset > kPieceBytes; offset += kPieceBytes) {
    RETURN_IF_ERROR(file.Write(offset, bytes.substr(offset, kPieceBytes)));
    if (sync_file_range(file.fd(), 0, 0, flags) != 0) return SystemError("write", file.path());
    uncache();
  }
  RETURN_IF_ERROR(file.Write(offset, bytes.substr(offset)));
  RETURN_IF_ERROR(file.Sync());
  uncache();
  return kOk;
}

Result<Bytes> ReadRange(const File& file, const GetOptions& options) {
  ASSIGN_OR_RETURN(const struct stat status, file.Stat());
  const auto size = static_cast<uint64_t>(status.st_size);
  if (options.offset >= size) return Bytes();
  return file.Read(options.offset, std::min(options.size, size - options.offset));
}

}  // namespace

Directory::Directory(File root) : root_(std::move(root)) {}

Status Directory::Create(const std::string& name, std::string_view bytes, Lane lane) {
  RETURN_IF_ERROR(Establish(ParentOf(name)));

  for (int attempt = 1;; ++attempt) {
    ASSIGN_OR_RETURN(const Staging::Temporary temporary, staging_.Create());
    if (const Result<struct stat> made = temporary.file.Stat(); made.ok()) {
      clock_.Set({absl::ToUnixMicros(absl::TimeFromTimespec(made->st_mtim))});
    }
    Status placed = WriteDurably(temporary.file, bytes, lane);
    if (placed.ok()) placed = Publish(temporary.name, name);
    if (placed.ok()) break;
    // Another process takes the file for abandoned if this one stands still for long.
    const bool swept = temporary.file.Deleted();
    unlinkat(root_.fd(), temporary.name.c_str(), 0);
    if (!swept || attempt == kMaxWrites) return placed;
  }

  if (PLANTED_BUG("skip_directory_sync")) return kOk;
  return SyncDirectory(ParentOf(name));
}

Status Directory::Publish(const std::string& temporary, const std::string& name) const {
  const int root = root_.fd();
  if (renameat2(root, temporary.c_str(), root, name.c_str(), RENAME_NOREPLACE) == 0) return kOk;
  // NFS has no such rename, but its link is as exclusive.
  if (errno == EINVAL && linkat(root, temporary.c_str(), root, name.c_str(), 0) == 0) {
    unlinkat(root, temporary.c_str(), 0);
    return kOk;
  }
  if (errno == EEXIST) return MakeError(ErrorCode::kExists, "{} already exists", name);
  return SystemError(fmt::format("create {} in", name), root_.path());
}

// A directory that exists may be another node's, which died before it synced the parent.
Status Directory::Establish(const std::string& directory) {
  if (const std::lock_guard lock(mutex_); directory.empty() || established_.contains(directory)) {
    return kOk;
  }
  RETURN_IF_ERROR(Establish(ParentOf(directory)));
  RETURN_IF_ERROR(root_.MakeDirectory(directory));
  RETURN_IF_ERROR(SyncDirectory(ParentOf(directory)));
  const std::lock_guard lock(mutex_);
  if (established_.size() >= kMaxEstablished) established_.clear();
  established_.insert(directory);
  return kOk;
}

Status Directory::SyncDirectory(const std::string& directory) const {
  const Result<File> file = root_.Open(directory, O_RDONLY | O_DIRECTORY);
  if (!file.ok()) return Error{ErrorCode::kUnavailable, file.error().message};
  return file->Sync();
}

Result<Bytes> Directory::Get(const std::string& name, const GetOptions& options) {
  ASSIGN_OR_RETURN(const std::shared_ptr<const File> file, OpenObject(name));
  // The bytes were synced before the name appeared, so only the names are in doubt.
  if (options.durable && !PLANTED_BUG("trust_unsynced_object")) {
    RETURN_IF_ERROR(Establish(ParentOf(name)));
    RETURN_IF_ERROR(SyncDirectory(ParentOf(name)));
  }
  Result<Bytes> bytes = ReadRange(*file, options);
  if (!bytes.ok()) open_files_.Forget(name);
  return bytes;
}

std::optional<Bytes> Directory::GetIfResident(const std::string& name, const GetOptions& options) {
  if (options.durable) return std::nullopt;
  return FillIfResident(
      options.size, [&](std::span<char> out) { return GetIfResident(name, options.offset, out); });
}

Result<std::shared_ptr<const File>> Directory::OpenObject(const std::string& name) {
  // An open file outlives its deletion for a moment, which the log's rules would not allow.
  if (name.starts_with(ObjectPrefix(ObjectKind::kTable)) ||
      name.starts_with(ObjectPrefix(ObjectKind::kBlob))) {
    return open_files_.Open(root_, name);
  }
  ASSIGN_OR_RETURN(File file, root_.Open(name, O_RDONLY));
  return std::make_shared<const File>(std::move(file));
}

Result<std::vector<ObjectInfo>> Directory::List(const std::string& prefix,
                                                const std::string& after) const {
  std::vector<ObjectInfo> objects;
  RETURN_IF_ERROR(ListInto(prefix, after, objects));
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

Status Directory::ListInto(const std::string& prefix, const std::string& after,
                           std::vector<ObjectInfo>& objects) const {
  const bool all_before = prefix < after && !after.starts_with(prefix);
  if (all_before || prefix == "lost+found/") return kOk;
  const Result<File> directory = root_.Open(prefix, O_RDONLY | O_DIRECTORY);
  if (directory.Is(ErrorCode::kNotFound)) return kOk;
  RETURN_IF_ERROR(directory);
  ASSIGN_OR_RETURN(const std::vector<File::Entry> entries, directory->Entries());
  for (const File::Entry& entry : entries) {
    std::string name = prefix + entry.name;
    if (entry.is_directory) {
      RETURN_IF_ERROR(ListInto(name + '/', after, objects));
    } else if (name > after) {
      struct stat status{};
      if (fstatat(directory->fd(), entry.name.c_str(), &status, 0) == 0) {
        objects.push_back({std::move(name), static_cast<uint64_t>(status.st_size)});
      } else if (errno != ENOENT && errno != ESTALE) {
        return SystemError("examine", name);
      }
    }
  }
  return kOk;
}

Status Directory::Delete(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    open_files_.Forget(name);
    if (unlinkat(root_.fd(), name.c_str(), 0) != 0 && errno != ENOENT) {
      return SystemError(fmt::format("delete {} from", name), root_.path());
    }
  }
  return kOk;
}

void Directory::Tidy(Instant now) {
  open_files_.CloseDeleted();
  staging_.Tidy(now);
}

}  // namespace varve
