#include "custody/confirmed_note.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/async.h"
#include "base/envelope.h"
#include "custody/rollback.h"
#include "store/file.h"

namespace varve {
namespace {

constexpr const char* kFileName = "confirmed";
constexpr size_t kMostNoteBytes = 1 * kKiB;
constexpr Duration kDiskPatience = 1s;

// All of one cluster's notes have the same size, so each is written over the last.
struct Contents {
  ClusterId cluster;
  OptionalFields optional_fields;
  std::string record_name;
};

// Only a node's first note need be synced. If a power cut takes a later one, an earlier one stays.
Status WriteNote(const std::string& path, const Bytes& note, bool sync) {
  ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(path, /*create=*/true));
  ASSIGN_OR_RETURN(const File file, directory.Open(kFileName, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(file.Write(0, note.view()));
  if (!sync) return kOk;
  if (ftruncate(file.fd(), std::ssize(note)) != 0) return SystemError("write", file.path());
  RETURN_IF_ERROR(file.Sync());
  return directory.Sync();
}

Result<Bytes> ReadNote(const std::string& path) {
  ASSIGN_OR_RETURN(const File directory, File::OpenDirectory(path, /*create=*/false));
  ASSIGN_OR_RETURN(const File file, directory.Open(kFileName, O_RDONLY));
  return file.Read(0, kMostNoteBytes);
}

// Up to release 0.2.0, a note held only the record's name, and its checksum covered the cluster's
// id. So this gives the first of `candidates` that fits, or else a zero id. Damage that leaves the
// name well formed looks like another cluster.
std::optional<Contents> UnsealOldNote(const Bytes& note,
                                      std::initializer_list<ClusterId> candidates) {
  const std::string blank = RecordName({});
  if (note.size() != Seal({}, kFileName, blank).size()) return std::nullopt;
  std::string name(note.view().substr(note.size() - blank.size()));
  if (!ParseRecordName(name)) return std::nullopt;
  for (const ClusterId cluster : candidates) {
    if (Unseal<std::string>(cluster, kFileName, note).ok()) {
      return Contents{.cluster = cluster, .record_name = name};
    }
  }
  return Contents{.record_name = name};
}

}  // namespace

ConfirmedNote::ConfirmedNote(std::string directory, ClusterId cluster, ClusterId restored_from)
    : directory_(std::move(directory)),
      cluster_(cluster),
      restored_from_(restored_from),
      disk_(new Workers(1), [](Workers* disk) { CloseOrLeave(disk, kDiskPatience); }) {}

std::string ConfirmedNote::PathIn(std::string_view directory) {
  return fmt::format("{}/{}", directory, kFileName);
}

bool ConfirmedNote::IsIn(const std::string& directory) {
  return !directory.empty() && access(PathIn(directory).c_str(), F_OK) == 0;
}

Task<bool> ConfirmedNote::Read() {
  const Promise<Bytes> found;
  const Promise<bool> done;
  reading_ = found.future();
  disk_->Post([found, done, path = directory_] {
    const Result<Bytes> note = ReadNote(path);
    found.Set(note.ok() ? *note : Bytes());
    done.Set(true);
  });
  co_return co_await done.future().OrAt(Now() + kDiskPatience, false);
}

Result<LogPosition> ConfirmedNote::Interpret(const Bytes& note) const {
  const Result<Contents> unsealed = Unseal<Contents>({}, kFileName, note);
  const std::optional<Contents> contents =
      unsealed.ok() ? *unsealed : UnsealOldNote(note, {cluster_, restored_from_});
  if (!contents) return LogPosition{};
  if (restored_from_ != ClusterId{} && contents->cluster == restored_from_) return LogPosition{};
  if (contents->cluster == cluster_)
    return ParseRecordName(contents->record_name).value_or(LogPosition{});
  return MakeError(
      ErrorCode::kCorrupt,
      "the store holds cluster {:016x}, but this node last served {}. Check --store, and that its "
      "volume is mounted. To serve this cluster instead, delete {}",
      cluster_.value,
      unsealed.ok() ? fmt::format("cluster {:016x}", contents->cluster.value) : "another",
      PathIn(directory_));
}

Task<Status> ConfirmedNote::Check(Store& store, LossCheck has_lost) {
  if (const auto reading = std::exchange(reading_, std::nullopt)) found_ = co_await *reading;
  CO_ASSIGN_OR_RETURN(const LogPosition position, Interpret(found_));
  if (position != LogPosition{}) {
    CO_ASSIGN_OR_RETURN(const bool lost, co_await has_lost(store, cluster_, position));
    if (lost) {
      co_return MakeError(
          ErrorCode::kCorrupt,
          "this node saw {} confirmed, but it is missing from the store, which has "
          "lost records, was rolled back or is an old copy. Put the right store back. "
          "To accept the loss of the last writes, stop all nodes and delete {}, and "
          "the same file of every other node",
          RecordName(position), PathIn(directory_));
    }
  }
  synced_ = (co_await Write(position).OrAt(Now() + kDiskPatience, TimedOut())).ok();
  noted_ = position.slot;
  co_return kOk;
}

Task<> ConfirmedNote::Note(LogPosition position) {
  if (position.slot <= noted_) co_return;
  noted_ = position.slot;
  if ((co_await Write(position)).ok()) synced_ = true;
}

Future<Status> ConfirmedNote::Write(LogPosition position) {
  const Promise<Status> written;
  const Bytes note =
      Seal({}, kFileName, Contents{.cluster = cluster_, .record_name = RecordName(position)});
  disk_->Post([written, path = directory_, note, sync = !synced_] {
    written.Set(WriteNote(path, note, sync));
  });
  return written.future();
}

}  // namespace varve
