#include "store/directory/directory.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "store/directory/mount.h"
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
Status WriteDurably(const File& file, std::string_view bytes, Lane lane,
                    const Directory::Pace& pace = {}) {
  constexpr size_t kPieceBytes = 1 * kMiB;
  constexpr size_t kUncachedBytes = 4 * kMiB;
  const unsigned flags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | (pace ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
  const auto uncache = [&] {
    if (lane != Lane::kClient || bytes.size() < kUncachedBytes) return;
    posix_fadvise(file.fd(), 0, 0, POSIX_FADV_DONTNEED);
  };
  size_t offset = 0;
  while (lane != Lane::kLog) {
    const size_t left = bytes.size() - offset;
    const size_t piece = pace ? pace(left) : kPieceBytes;
    if (piece >= left) break;
    RETURN_IF_ERROR(file.Write(offset, bytes.substr(offset, piece)));
    offset += piece;
    if (sync_file_range(file.fd(), 0, 0, flags) != 0) return SystemError("write", file.path());
    uncache();
  }
  RETURN_IF_ERROR(file.Write(offset, bytes.substr(offset)));
  RETURN_IF_ERROR(file.Sync());
  uncache();
  return kOk;
}

// Marks an object's file, for every process to see, while a sync of its name may have failed. Linux
// then takes the folder's block for written, so later syncs succeed without writing it.
constexpr mode_t kNameInDoubt = S_ISVTX;

Status SetNameInDoubt(const File& object, bool in_doubt) {
  ASSIGN_OR_RETURN(const struct stat status, object.Stat());
  const mode_t mode = (status.st_mode & ACCESSPERMS) | (in_doubt ? kNameInDoubt : 0);
  return fchmod(object.fd(), mode) == 0 ? Status(kOk) : SystemError("mark", object.path());
}

Status SyncName(const File& folder, const File& object) {
  const Status synced = folder.Sync();
  if (synced.ok()) return kOk;
  // Where this fails, the file is another user's, who marks it, or no later sync succeeds either.
  std::ignore = SetNameInDoubt(object, true);
  spdlog::warn("{}", synced.error().message);
  return synced.error();
}

// Such as squashfs, which has no sync at all. A writable file system that an error has made
// read-only gives EROFS.
bool IsReadOnlyImage(const File& root) {
  struct statvfs status{};
  return fstatvfs(root.fd(), &status) == 0 && (status.f_flag & ST_RDONLY) != 0 &&
         fsync(root.fd()) != 0 && errno == EINVAL;
}

Result<Bytes> ReadRange(const File& file, const GetOptions& options) {
  ASSIGN_OR_RETURN(const struct stat status, file.Stat());
  const auto size = static_cast<uint64_t>(status.st_size);
  if (options.offset >= size) return Bytes();
  return file.Read(options.offset, std::min(options.size, size - options.offset));
}

Timestamp Modified(const struct stat& status) {
  return {absl::ToUnixMicros(absl::TimeFromTimespec(status.st_mtim))};
}

// What a local file system would stamp a file with. A preloaded library can shift the C library's.
Timestamp KernelDate() {
  timespec now{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return {absl::ToUnixMicros(absl::TimeFromTimespec(now))};
}

}  // namespace

Directory::Directory(File root, std::optional<bool> unjournalled, bool only_reads)
    : root_(std::move(root)),
      only_reads_(only_reads),
      read_only_(IsReadOnlyImage(root_)),
      local_(IsOnLocalMount(root_)),
      unjournalled_(unjournalled.value_or(IsUnjournalled(root_))) {}

Status Directory::Create(const std::string& name, std::string_view bytes, Lane lane,
                         const Pace& pace) {
  const std::string folder = ParentOf(name);
  RETURN_IF_ERROR(Establish(folder));
  // Linux reports a failed write to whoever had the folder open by then, and to only one other.
  ASSIGN_OR_RETURN(const File parent, OpenFolder(folder));
  // With a journal, every sync after a failed one fails too. Without, only the mark tells whoever
  // finds the object, and this process may not live to set it after the failure.
  const bool marked = unjournalled_ && lane == Lane::kLog;

  for (int attempt = 1;; ++attempt) {
    const Duration asked_at = StoreClock::Uptime();
    ASSIGN_OR_RETURN(const Staging::Temporary temporary, staging_.Create());
    const Result<struct stat> stamped = temporary.file.Stat();
    SetClock(asked_at, stamped);
    if (stamped.ok()) staging_.NoteDate(*stamped);
    Status placed = WriteDurably(temporary.file, bytes, lane, pace);
    if (placed.ok() && marked) placed = SetNameInDoubt(temporary.file, true);
    if (placed.ok()) placed = Publish(temporary.name, name);
    if (placed.ok()) {
      if (!PLANTED_BUG("skip_directory_sync")) RETURN_IF_ERROR(SyncName(parent, temporary.file));
      return marked ? SetNameInDoubt(temporary.file, false) : kOk;
    }
    // Another process takes the file for abandoned if this one stands still for long.
    const bool swept = temporary.file.Deleted();
    unlinkat(root_.fd(), temporary.name.c_str(), 0);
    if (placed.Is(ErrorCode::kFull)) staging_.RemoveOld();
    if (!swept || attempt == kMaxWrites) return placed;
  }
}

void Directory::SetClock(Duration asked_at, const Result<struct stat>& touched) {
  if (touched.ok()) clock_.Set(asked_at, Modified(*touched));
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
  ASSIGN_OR_RETURN(const File parent, OpenFolder(ParentOf(directory)));
  RETURN_IF_ERROR(parent.MakeDurableDirectory(directory.substr(ParentOf(directory).size())));
  staging_.owner().GiveFolder(directory);
  const std::lock_guard lock(mutex_);
  if (established_.size() >= kMaxEstablished) established_.clear();
  established_.insert(directory);
  return kOk;
}

Result<File> Directory::OpenFolder(const std::string& directory) {
  const auto open = [&]() -> Result<File> {
    Result<File> folder = root_.Open(directory, O_RDONLY | O_DIRECTORY);
    if (folder.ok()) return folder;
    return Error{ErrorCode::kUnavailable, folder.error().message};
  };
  // Clean-up jobs remove empty folders. But an epoch's is not empty while it lasts, so if that has
  // gone, either the epoch is over or records went with it. The log must not go on there.
  if (Result<File> folder = open();
      folder.ok() || directory.empty() || !ParentOf(directory).empty()) {
    return folder;
  }
  if (const std::lock_guard lock(mutex_); established_.erase(directory) == 0) return open();
  RETURN_IF_ERROR(Establish(directory));
  return open();
}

// The bytes were synced before the name appeared, so only the names are in doubt.
Status Directory::MakeDurable(const std::string& name, const File& object) {
  if (read_only_) return kOk;
  // A reader builds nothing here on what it finds, and must work on a disk that has failed.
  if (only_reads_) {
    if (const Result<File> folder = OpenFolder(ParentOf(name)); folder.ok())
      std::ignore = folder->Sync();
    return kOk;
  }
  RETURN_IF_ERROR(Establish(ParentOf(name)));
  ASSIGN_OR_RETURN(const File parent, OpenFolder(ParentOf(name)));
  RETURN_IF_ERROR(SyncName(parent, object));
  ASSIGN_OR_RETURN(const struct stat status, object.Stat());
  if ((status.st_mode & kNameInDoubt) == 0) return kOk;

  // Trading places with a copy writes the name anew, and leaves no moment without the object.
  open_files_.Forget(name);
  ASSIGN_OR_RETURN(const Bytes bytes, ReadRange(object, {}));
  ASSIGN_OR_RETURN(const Staging::Temporary copy, staging_.Create());
  RETURN_IF_ERROR(SetNameInDoubt(copy.file, true));
  RETURN_IF_ERROR(WriteDurably(copy.file, bytes.view(), Lane::kLog));
  // NFS has no such rename, and needs none: its server syncs a name before it answers.
  if (renameat2(root_.fd(), copy.name.c_str(), root_.fd(), name.c_str(), RENAME_EXCHANGE) != 0 &&
      errno != EINVAL) {
    return SystemError(fmt::format("renew {} in", name), root_.path());
  }
  RETURN_IF_ERROR(parent.Sync());
  unlinkat(root_.fd(), copy.name.c_str(), 0);
  return SetNameInDoubt(copy.file, false);
}

// A touch waits for the file system's journal, so only a server's clock is read that way.
void Directory::ReadClock() {
  const Duration asked_at = StoreClock::Uptime();
  local_ ? clock_.Set(asked_at, KernelDate()) : SetClock(asked_at, staging_.Touch());
}

bool Directory::IsKnownAbsent(const std::string& name) {
  if (!local_ || !root_.IsKnownToLack(name.c_str()) || !root_.IsKnownToBeAtPath()) return false;
  ReadClock();
  return true;
}

Result<bool> Directory::Exists(const std::string& name) {
  ReadClock();
  struct stat status{};
  if (fstatat(root_.fd(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) return true;
  // Other processes may have made the name in a directory that has taken this one's place.
  const Status absent = errno == ENOENT
                            ? CheckIsAtPath()
                            : SystemError(fmt::format("look for {} in", name), root_.path());
  if (absent.ok()) return false;
  return Error{ErrorCode::kUnavailable, absent.error().message};
}

Result<Bytes> Directory::Get(const std::string& name, const GetOptions& options) {
  ASSIGN_OR_RETURN(const std::shared_ptr<const File> file, OpenObject(name));
  if (options.durable && !PLANTED_BUG("trust_unsynced_object")) {
    RETURN_IF_ERROR(MakeDurable(name, *file));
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

// Requests go on reaching a directory that has been moved aside or mounted over, though no process
// that starts will. Its id then counts as gone, which stops whoever writes there (O4).
Status Directory::CheckIsAtPath() const {
  ASSIGN_OR_RETURN(const struct stat open, root_.Stat());
  struct stat named{};
  if (stat(root_.path().c_str(), &named) != 0 && errno != ENOENT && errno != ENOTDIR) {
    return SystemError("examine", root_.path());
  }
  if (IsSameFile(named, open)) return kOk;
  return MakeError(ErrorCode::kNotFound, "the store is no longer at {}", root_.path());
}

Result<std::shared_ptr<const File>> Directory::OpenObject(const std::string& name) {
  // An open file outlives its deletion for a moment, which the log's rules would not allow.
  if (name.starts_with(ObjectPrefix(ObjectKind::kTable)) ||
      name.starts_with(ObjectPrefix(ObjectKind::kBlob))) {
    return open_files_.Open(root_, name);
  }
  if (ParentOf(name).empty()) RETURN_IF_ERROR(CheckIsAtPath());
  ASSIGN_OR_RETURN(File file, root_.Open(name, O_RDONLY));
  return std::make_shared<const File>(std::move(file));
}

Result<std::vector<ObjectInfo>> Directory::List(const std::string& prefix,
                                                const NameRange& range) const {
  std::vector<ObjectInfo> objects;
  RETURN_IF_ERROR(ListInto(prefix, range, objects));
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

Status Directory::ListInto(const std::string& prefix, const NameRange& range,
                           std::vector<ObjectInfo>& objects) const {
  const bool all_before = prefix < range.after && !range.after.starts_with(prefix);
  if (all_before || prefix == "lost+found/") return kOk;
  const Result<File> directory = root_.Open(prefix, O_RDONLY | O_DIRECTORY);
  if (directory.Is(ErrorCode::kNotFound)) return kOk;
  RETURN_IF_ERROR(directory);
  ASSIGN_OR_RETURN(const std::vector<File::Entry> entries, directory->Entries());
  for (const File::Entry& entry : entries) {
    std::string name = prefix + entry.name;
    if (entry.is_directory) {
      RETURN_IF_ERROR(ListInto(name + '/', range, objects));
    } else if (range.Contains(name)) {
      struct stat status{};
      if (fstatat(directory->fd(), entry.name.c_str(), &status, 0) == 0) {
        objects.push_back(
            {std::move(name), static_cast<uint64_t>(status.st_size), Modified(status)});
      } else if (errno != ENOENT && errno != ESTALE) {
        return SystemError("examine", name);
      }
    }
  }
  return kOk;
}

Status Directory::Delete(const std::vector<std::string>& names) {
  Status deleted = kOk;
  for (const std::string& name : names) {
    open_files_.Forget(name);
    if (unlinkat(root_.fd(), name.c_str(), 0) != 0 && errno != ENOENT && deleted.ok()) {
      deleted = SystemError(fmt::format("delete {} from", name), root_.path());
    }
  }
  if (!names.empty() && ParentOf(ParentOf(names.back())) == "log/")
    RemoveEmptyFoldersBefore(ParentOf(names.back()));
  return deleted;
}

// Once an epoch's records are being collected, all earlier epochs are over.
void Directory::RemoveEmptyFoldersBefore(const std::string& folder) const {
  const Result<File> parent = root_.Open(ParentOf(folder), O_RDONLY | O_DIRECTORY);
  if (!parent.ok()) return;
  const Result<std::vector<File::Entry>> entries = parent->Entries();
  if (!entries.ok()) return;
  for (const File::Entry& entry : *entries) {
    const std::string name = ParentOf(folder) + entry.name + '/';
    if (name.size() == folder.size() && name < folder)
      unlinkat(root_.fd(), name.c_str(), AT_REMOVEDIR);
  }
}

Duration Directory::Tidy(Instant now) {
  staging_.Tidy(now);
  return open_files_.CloseDeleted();
}

}  // namespace varve
