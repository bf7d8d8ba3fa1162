#include "custody/seat_disk.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <unistd.h>

#include <utility>
#include <vector>

#include "custody/lasting_directory.h"
#include "store/file.h"
#include "store/workers.h"

namespace varve {
namespace {

// About half a second of small groups. A half grows beyond this while the store takes no records.
constexpr uint64_t kReadyBytes = 4 * kMiB;
constexpr uint64_t kMostKeptBytes = 4 * kReadyBytes;
constexpr Duration kDiskPatience = 1s;

Status Shorten(const File& file, uint64_t bytes) {
  if (ftruncate(file.fd(), static_cast<off_t>(bytes)) == 0) return kOk;
  return SystemError("truncate", file.path());
}

// Space that is only allocated still needs the journal at its first write, so zeros are written.
// A half that is too short has been lost, and the directory then speaks for no earlier process.
Status MakeReady(const File& half, const File& holders) {
  ASSIGN_OR_RETURN(const struct stat status, half.Stat());
  if (std::cmp_greater_equal(status.st_size, kReadyBytes)) return kOk;
  RETURN_IF_ERROR(Shorten(holders, 0));
  RETURN_IF_ERROR(holders.Sync());
  RETURN_IF_ERROR(half.Write(status.st_size, std::string(kReadyBytes - status.st_size, '\0')));
  return half.Sync();
}

class DirectoryDisk : public SeatDisk {
 public:
  // In the order of SeatFile.
  explicit DirectoryDisk(std::vector<File> files)
      : files_(std::make_shared<const std::vector<File>>(std::move(files))) {
    thread_->Post([] { pthread_setname_np(pthread_self(), "seat"); });
  }

  uint64_t ready_bytes() const override { return kReadyBytes; }

  void Write(SeatFile file, uint64_t offset, Bytes bytes, Handler<Done> done) override {
    thread_->Post([file = Find(file), offset, bytes = std::move(bytes),
                   done = std::move(done)]() mutable { done(WriteTo(*file, offset, bytes)); });
  }

  void Read(SeatFile file, Handler<Bytes> done) override {
    thread_->Post([file = Find(file), done = std::move(done)]() mutable { done(ReadAll(*file)); });
  }

 private:
  std::shared_ptr<const File> Find(SeatFile file) const {
    return {files_, &files_->at(static_cast<size_t>(file))};
  }

  static Status WriteTo(const File& file, uint64_t offset, const Bytes& bytes) {
    if (offset == 0) {
      ASSIGN_OR_RETURN(const struct stat status, file.Stat());
      if (std::cmp_greater(status.st_size, kMostKeptBytes)) {
        RETURN_IF_ERROR(Shorten(file, kReadyBytes));
      }
    }
    RETURN_IF_ERROR(file.Write(offset, bytes.view()));
    if (fdatasync(file.fd()) != 0) return SystemError("sync", file.path());
    if (file.Deleted()) return MakeError(ErrorCode::kUnavailable, "{} was deleted", file.path());
    return kOk;
  }

  static Result<Bytes> ReadAll(const File& file) {
    ASSIGN_OR_RETURN(const struct stat status, file.Stat());
    return file.Read(0, status.st_size);
  }

  const std::shared_ptr<const std::vector<File>> files_;
  const std::shared_ptr<Workers> thread_{
      new Workers(1), [](Workers* thread) { CloseOrLeave(thread, kDiskPatience); }};
};

}  // namespace

Result<std::unique_ptr<SeatDisk>> OpenSeatDisk(const std::string& directory) {
  ASSIGN_OR_RETURN(const File folder, File::OpenDirectory(directory, /*create=*/true));
  RETURN_IF_ERROR(CheckLasting(folder));
  std::vector<File> files;
  for (const char* name : {"tail-0", "tail-1", "holders"}) {
    ASSIGN_OR_RETURN(File file, folder.Open(name, O_RDWR | O_CREAT));
    if (flock(file.fd(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) return SystemError("lock", file.path());
      return MakeError(ErrorCode::kInvalid,
                       "another process is using the log directory {}: give each node its own "
                       "--log-dir",
                       directory);
    }
    files.push_back(std::move(file));
  }
  for (const File& half : std::span(files).first(2)) RETURN_IF_ERROR(MakeReady(half, files.back()));
  RETURN_IF_ERROR(folder.Sync());
  return std::unique_ptr<SeatDisk>(std::make_unique<DirectoryDisk>(std::move(files)));
}

}  // namespace varve
