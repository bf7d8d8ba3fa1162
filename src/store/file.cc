#include "store/file.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <memory>
#include <system_error>

#include "base/types.h"

namespace varve {
namespace {

constexpr mode_t kFileMode = 0660;
constexpr mode_t kDirectoryMode = 0770;

// NOLINTNEXTLINE(*-avoid-c-arrays): one allocation, and not zeroed.
auto NewBuffer(size_t size) { return std::make_shared_for_overwrite<char[]>(size); }

int OpenFromMemory(int directory, const char* name, uint64_t flags) {
  const open_how how{.flags = flags | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  return static_cast<int>(syscall(SYS_openat2, directory, name, &how, sizeof(how)));
}

}  // namespace

Error SystemError(std::string_view action, std::string_view path) {
  const bool full = errno == ENOSPC || errno == EDQUOT;
  return MakeError(full ? ErrorCode::kFull : ErrorCode::kUnavailable, "cannot {} {}: {}", action,
                   path, std::system_category().message(errno));
}

bool ReadIfResident(int fd, uint64_t offset, std::span<char> out) {
  const iovec range{out.data(), out.size()};
  // To preadv2, an offset of -1 means the file's position.
  return offset <= INT64_MAX &&
         preadv2(fd, &range, 1, static_cast<off_t>(offset), RWF_NOWAIT) == std::ssize(out);
}

Result<File> File::OpenDirectory(const std::string& path, bool create) {
  const int fd = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd >= 0) return File(fd, path);
  if (errno != ENOENT || !create || path == ".") return SystemError("open the directory", path);

  std::filesystem::path missing(path);
  if (!missing.has_filename()) missing = missing.parent_path();
  ASSIGN_OR_RETURN(const File parent,
                   OpenDirectory(missing.has_parent_path() ? missing.parent_path() : ".", true));
  RETURN_IF_ERROR(parent.MakeDurableDirectory(missing.filename()));
  return OpenDirectory(path, false);
}

File::~File() {
  if (fd_ >= 0) close(fd_);
}

Result<File> File::Open(const std::string& name, int flags) const {
  std::string path = path_ + '/' + name;
  const int fd = openat(fd_, name.empty() ? "." : name.c_str(), flags | O_CLOEXEC, kFileMode);
  if (fd >= 0) return File(fd, std::move(path));
  if (errno != ENOENT || (flags & O_CREAT) != 0) return SystemError("open", path);
  return MakeError(ErrorCode::kNotFound, "{} is missing", path);
}

Result<File> File::OpenFolderUnlessLink(const std::string& folder) const {
  // With its final slash, the name would be followed even if it were a link.
  return Open(folder.substr(0, folder.size() - 1), O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
}

std::optional<File> File::OpenIfCached(const char* name) const {
  // A time of access would be a write to the journal.
  const int fd = OpenFromMemory(fd_, name, O_RDONLY | O_NOATIME | O_NONBLOCK);
  if (fd < 0) return std::nullopt;
  posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM);
  return File(fd, {});
}

bool File::IsKnownToLack(const char* name) const {
  const File found(OpenFromMemory(fd_, name, O_PATH | O_NOFOLLOW), {});
  return found.fd_ < 0 && errno == ENOENT;
}

bool File::IsKnownToBeAtPath() const {
  const File named(OpenFromMemory(AT_FDCWD, path_.c_str(), O_PATH), {});
  if (named.fd_ < 0) return false;
  const Result<struct stat> own = Stat();
  const Result<struct stat> other = named.Stat();
  return own.ok() && other.ok() && IsSameFile(*own, *other);
}

Status File::MakeDirectory(const std::string& name) const {
  if (mkdirat(fd_, name.c_str(), kDirectoryMode) == 0 || errno == EEXIST) return kOk;
  return SystemError(fmt::format("make the directory {} in", name), path_);
}

Status File::MakeDurableDirectory(const std::string& name) const {
  RETURN_IF_ERROR(MakeDirectory(name));
  const Status synced = Sync();
  // A second sync would succeed without writing the name, unless that is made anew. Whoever has put
  // something in the directory had synced it.
  if (!synced.ok()) unlinkat(fd_, name.c_str(), AT_REMOVEDIR);
  return synced;
}

Result<std::vector<File::Entry>> File::Entries() const {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(fcntl(fd_, F_DUPFD_CLOEXEC, 0)),
                                                   closedir);
  if (!stream) return SystemError("list", path_);
  std::vector<Entry> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): its own stream.
    if (entry == nullptr && errno != 0) return SystemError("list", path_);
    if (entry == nullptr) return entries;
    if (entry->d_name[0] == '.') continue;
    struct stat status{.st_mode = static_cast<mode_t>(DTTOIF(entry->d_type))};
    if (entry->d_type == DT_UNKNOWN || entry->d_type == DT_LNK) {
      fstatat(fd_, entry->d_name, &status, 0);
    }
    entries.push_back({entry->d_name, S_ISDIR(status.st_mode)});
  }
}

Result<struct stat> File::Stat() const {
  struct stat status{};
  if (fstat(fd_, &status) != 0) return SystemError("examine", path_);
  return status;
}

bool File::Deleted() const {
  const Result<struct stat> status = Stat();
  return !status.ok() || status->st_nlink == 0;
}

Result<Bytes> File::Read(uint64_t offset, size_t size) const {
  const auto buffer = NewBuffer(size);
  size_t done = 0;
  while (done < size) {
    const ssize_t count =
        pread(fd_, buffer.get() + done, size - done, static_cast<off_t>(offset + done));
    if (count < 0) return SystemError("read", path_);
    if (count == 0) break;
    done += count;
  }
  return Bytes(buffer, {buffer.get(), done});
}

Status File::Write(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(fd_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return SystemError("write", path_);
    bytes.remove_prefix(count);
    offset += count;
  }
  return kOk;
}

Status File::Sync() const {
  if (fsync(fd_) != 0) return SystemError("sync", path_);
  return kOk;
}

}  // namespace varve
