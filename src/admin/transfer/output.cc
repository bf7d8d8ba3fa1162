#include "admin/transfer/output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>

#include <absl/strings/numbers.h>

namespace varve::transfer {
namespace {

namespace fs = std::filesystem;

// As private as the store's own files.
constexpr mode_t kFileMode = 0660;
constexpr mode_t kOwnerOnly = 0600;
constexpr int kMostLinks = 40;

Error CannotWrite(ErrorCode code, std::string_view path) {
  return MakeError(code, "cannot write {}: {}", path, SystemMessage());
}

fs::path FolderOf(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

// Lets those use `file` who could use the file at `path`, if there is one, and no others.
bool CopyAccess(const std::string& path, int file) {
  struct stat earlier{};
  if (stat(path.c_str(), &earlier) != 0) return true;
  const bool same_group = fchown(file, earlier.st_uid, earlier.st_gid) == 0 ||
                          fchown(file, static_cast<uid_t>(-1), earlier.st_gid) == 0;
  // A file system that has no modes says EPERM.
  return fchmod(file, earlier.st_mode & (same_group ? 0777U : 0707U)) == 0 || errno == EPERM;
}

}  // namespace

Result<Output> Output::Open(const std::string& path) {
  const auto in_place = [&](Descriptor file) -> Result<Output> {
    const std::string name = path == "-" ? "standard output" : path;
    if (!file.valid()) return CannotWrite(ErrorCode::kInvalid, name);
    return Output(name, "", std::move(file));
  };
  if (path == "-") return in_place(Descriptor(dup(STDOUT_FILENO)));
  std::error_code no_such_file;
  fs::path target = path;
  for (int links = 0; links < kMostLinks && fs::is_symlink(target, no_such_file); ++links) {
    // Opening one of these anew would lose the shell's offset, and its `>>`.
    if (int number = 0; fs::equivalent(FolderOf(target), "/proc/self/fd", no_such_file) &&
                        absl::SimpleAtoi(target.filename().native(), &number)) {
      return in_place(Descriptor(dup(number)));
    }
    target = target.parent_path() / fs::read_symlink(target, no_such_file);
  }
  const fs::file_type type = fs::status(path, no_such_file).type();
  if (type == fs::file_type::regular || type == fs::file_type::not_found) {
    return OpenPartial(target);
  }
  return in_place(Descriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC)));
}

Result<Output> Output::OpenPartial(const std::string& path) {
  const std::string partial = path + ".partial";
  const mode_t mode = access(path.c_str(), F_OK) == 0 ? kOwnerOnly : kFileMode;
  Descriptor file(open(partial.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, mode));
  if (!file.valid()) return CannotWrite(ErrorCode::kInvalid, partial);
  const bool locked = flock(file.number(), LOCK_EX | LOCK_NB) == 0;
  if (!locked && errno != EWOULDBLOCK) return CannotWrite(ErrorCode::kUnavailable, partial);
  // The last holder of the lock may have renamed the file since it was opened here.
  struct stat opened{};
  struct stat named{};
  if (!locked || fstat(file.number(), &opened) != 0 || stat(partial.c_str(), &named) != 0 ||
      opened.st_ino != named.st_ino) {
    return MakeError(ErrorCode::kUnavailable, "another export is writing {}", path);
  }
  if (ftruncate(file.number(), 0) != 0) return CannotWrite(ErrorCode::kUnavailable, partial);
  return Output(path, partial, std::move(file));
}

Output::~Output() {
  if (file_.valid() && !partial_path_.empty()) unlink(partial_path_.c_str());
}

Status Output::Write(std::string_view bytes) {
  while (!bytes.empty() && !closed_) {
    const ssize_t written = write(file_.number(), bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno == EPIPE) {
      closed_ = true;
    } else if (errno == EAGAIN) {
      // Another process that shares the pipe has made it non-blocking, and may rely on that.
      pollfd room{.fd = file_.number(), .events = POLLOUT};
      poll(&room, 1, -1);
    } else {
      return CannotWrite(ErrorCode::kUnavailable, path_);
    }
  }
  // The disk can work meanwhile, so that little is left for Finish, which reports any failure.
  if (!partial_path_.empty()) sync_file_range(file_.number(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return kOk;
}

Status Output::Finish() {
  if (partial_path_.empty()) return kOk;
  if (!CopyAccess(path_, file_.number()) || fsync(file_.number()) != 0 ||
      std::rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return CannotWrite(ErrorCode::kUnavailable, path_);
  }
  partial_path_.clear();
  // A folder that may be written and not read cannot be synced.
  const Descriptor folder(open(FolderOf(path_).c_str(), O_RDONLY | O_CLOEXEC));
  if (folder.valid() && fsync(folder.number()) != 0 && errno != EINVAL) {
    return CannotWrite(ErrorCode::kUnavailable, path_);
  }
  return kOk;
}

uint64_t Output::offset() const {
  const bool appends = (fcntl(file_.number(), F_GETFL) & O_APPEND) != 0;
  return lseek(file_.number(), 0, appends ? SEEK_END : SEEK_CUR);
}

bool Output::regular_file() const {
  struct stat facts{};
  return fstat(file_.number(), &facts) == 0 && S_ISREG(facts.st_mode);
}

}  // namespace varve::transfer
