#include "log/confirmed_note.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/async.h"
#include "base/envelope.h"
#include "log/rollback.h"
#include "store/file.h"

namespace varve {
namespace {

constexpr const char* kFileName = "confirmed";
constexpr Duration kDiskPatience = 1s;

// The note holds the record's name, whose size is fixed, so each is written over the last.
Status WriteNote(const std::string& path, ClusterId cluster, LogPosition position) {
  ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(path, /*create=*/true));
  ASSIGN_OR_RETURN(const File file, directory.Open(kFileName, O_WRONLY | O_CREAT));
  return file.Write(0, Seal(cluster, kFileName, RecordName(position)).view());
}

Result<std::string> ReadNote(const std::string& path, ClusterId cluster) {
  ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(path, /*create=*/false));
  ASSIGN_OR_RETURN(const File file, directory.Open(kFileName, O_RDONLY));
  ASSIGN_OR_RETURN(const Bytes note, file.Read(0, Seal(cluster, kFileName, RecordName({})).size()));
  return Unseal<std::string>(cluster, kFileName, note);
}

}  // namespace

bool ConfirmedNote::HasNote(const std::string& directory) {
  return !directory.empty() &&
         access(fmt::format("{}/{}", directory, kFileName).c_str(), F_OK) == 0;
}

ConfirmedNote::ConfirmedNote(std::string directory, ClusterId cluster)
    : directory_(std::move(directory)),
      cluster_(cluster),
      disk_(new Workers(1), [](Workers* disk) { CloseOrLeave(disk, kDiskPatience); }) {}

Task<Status> ConfirmedNote::Check(Store& store) {
  const Promise<Result<std::string>> read;
  disk_->Post([read, path = directory_, cluster = cluster_] { read.Set(ReadNote(path, cluster)); });
  const Result<std::string> name = co_await read.future().OrAt(Now() + kDiskPatience, TimedOut());
  const std::optional<LogPosition> position = name.ok() ? ParseRecordName(*name) : std::nullopt;
  if (!position) co_return kOk;
  noted_ = position->slot;

  CO_ASSIGN_OR_RETURN(const bool lost, co_await HasLost(store, cluster_, *position));
  if (!lost) co_return kOk;
  co_return MakeError(ErrorCode::kCorrupt,
                      "this node saw {} confirmed, but it is missing from the store, which has "
                      "lost records, was rolled back or is an old copy. Put the right store back. "
                      "To accept the loss of the last writes, stop all nodes and delete {}/{}, and "
                      "the same file of every other node",
                      *name, directory_, kFileName);
}

Task<> ConfirmedNote::Note(LogPosition position) {
  if (position.slot <= noted_) co_return;
  noted_ = position.slot;
  const Promise<Status> written;
  disk_->Post([written, path = directory_, cluster = cluster_, position] {
    written.Set(WriteNote(path, cluster, position));
  });
  std::ignore = co_await written.future();
}

}  // namespace varve
