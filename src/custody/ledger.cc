#include "custody/ledger.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <mutex>
#include <optional>

#include "base/hooks.h"
#include "custody/lasting_directory.h"
#include "store/directory/mount.h"
#include "store/file.h"
#include "store/place.h"
#include "store/workers.h"

namespace varve {
namespace {

constexpr const char* kFileName = "ledger";
// A log names the newest process that has served, or one shortly before it.
constexpr size_t kMostBytesRead = 64 * kKiB;
constexpr Duration kDiskPatience = 1s;

// Two lines for each process. Every call may block.
class LedgerFile {
 public:
  explicit LedgerFile(std::string directory) : directory_(std::move(directory)) {}

  Status Enter(ProcessId self) {
    ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(directory_, /*create=*/true));
    RETURN_IF_ERROR(CheckLasting(directory));
    ASSIGN_OR_RETURN(const File* file, Lock(directory, O_CREAT));
    ASSIGN_OR_RETURN(const std::string line, LineFor(*file, self));
    ASSIGN_OR_RETURN(const std::string scope, ScopeOfLock(*file));
    ASSIGN_OR_RETURN(const bool found, Has(*file, line + scope));
    if (found && synced_) return kOk;
    synced_ = false;
    ASSIGN_OR_RETURN(const struct stat status, file->Stat());
    if (!found) RETURN_IF_ERROR(file->Write(status.st_size, line + scope));
    RETURN_IF_ERROR(file->Sync());
    RETURN_IF_ERROR(directory.Sync());
    synced_ = true;
    return kOk;
  }

  Result<Ended> HasEnded(ProcessId process) {
    ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(directory_, /*create=*/false));
    ASSIGN_OR_RETURN(const File* file, Lock(directory, 0));
    ASSIGN_OR_RETURN(const std::string line, LineFor(*file, process));
    ASSIGN_OR_RETURN(const std::string scope, ScopeOfLock(*file));
    ASSIGN_OR_RETURN(const bool had_this_lock, Has(*file, line + scope));
    if (had_this_lock) return Ended::kCertainly;
    // An entry of 0.3.0 has no scope.
    ASSIGN_OR_RETURN(const bool found, Has(*file, line));
    return found ? Ended::kProbably : Ended::kUnknown;
  }

 private:
  // The lock is given up only with a file that nobody can open again.
  Result<const File*> Lock(const File& directory, int flags) {
    if (locked_ && !locked_->Deleted()) return &*locked_;
    // Elsewhere a lock may be taken from a process that is only cut off.
    if (!IsOnLocalMount(directory)) {
      return MakeError(ErrorCode::kInvalid, "{} is not on a local file system", directory_);
    }
    ASSIGN_OR_RETURN(File file, directory.Open(kFileName, O_RDWR | flags));
    if (flock(file.fd(), LOCK_EX | LOCK_NB) != 0 && !PLANTED_BUG("ledger_not_locked")) {
      return SystemError("lock", file.path());
    }
    return &locked_.emplace(std::move(file));
  }

  // No copy of a file has its inode and its time of birth, unless the whole disk is copied.
  static Result<std::string> LineFor(const File& file, ProcessId process) {
    constexpr unsigned kWanted = STATX_INO | STATX_BTIME;
    struct statx status{};
    if (statx(file.fd(), "", AT_EMPTY_PATH, kWanted, &status) != 0) {
      return SystemError("stat", file.path());
    }
    if ((status.stx_mask & kWanted) != kWanted) {
      return MakeError(ErrorCode::kInvalid,
                       "the file system does not say when {} was made, so it cannot be told from a "
                       "copy",
                       file.path());
    }
    if (PLANTED_BUG("copied_ledger_trusted")) status = {};
    return fmt::format("{:016x} {} {}.{}\n", process, status.stx_ino, status.stx_btime.tv_sec,
                       status.stx_btime.tv_nsec);
  }

  // A lock keeps out only the processes of one running kernel, and only on one device.
  static Result<std::string> ScopeOfLock(const File& file) {
    ASSIGN_OR_RETURN(const struct stat status, file.Stat());
    ASSIGN_OR_RETURN(const std::string boot, ReadBootId());
    return fmt::format("  {} {}\n", boot, status.st_dev);
  }

  static Result<bool> Has(const File& file, std::string_view line) {
    ASSIGN_OR_RETURN(const struct stat status, file.Stat());
    const size_t size = std::min<size_t>(status.st_size, kMostBytesRead);
    ASSIGN_OR_RETURN(const Bytes newest, file.Read(status.st_size - size, size));
    return newest.view().find(line) != std::string_view::npos;
  }

  const std::string directory_;
  std::optional<File> locked_;
  bool synced_ = false;
};

class DiskLedger : public Ledger {
 public:
  explicit DiskLedger(std::string directory)
      : file_(std::make_shared<LedgerFile>(std::move(directory))) {}

  Future<Status> Enter(ProcessId self) override {
    return OnDisk([self](LedgerFile& file) { return file.Enter(self); });
  }

  Future<Ended> HasEnded(ProcessId process) override {
    return OnDisk([process](LedgerFile& file) {
      const Result<Ended> ended = file.HasEnded(process);
      return ended.ok() ? *ended : Ended::kUnknown;
    });
  }

 private:
  template <typename Job, typename T = std::invoke_result_t<Job, LedgerFile&>>
  Future<T> OnDisk(Job job) {
    constexpr size_t kMostWaiting = 64;
    std::call_once(started_, [this] {
      disk_.reset(new Workers(1), [](Workers* disk) { CloseOrLeave(disk, kDiskPatience); });
    });
    const Promise<T> done;
    if (disk_->waiting() < kMostWaiting) {
      disk_->Post([done, job, file = file_] { done.Set(job(*file)); });
    }
    return done.future();
  }

  std::shared_ptr<LedgerFile> file_;
  std::once_flag started_;
  std::shared_ptr<Workers> disk_;
};

}  // namespace

std::unique_ptr<Ledger> LedgerIn(std::string directory) {
  return std::make_unique<DiskLedger>(std::move(directory));
}

}  // namespace varve
