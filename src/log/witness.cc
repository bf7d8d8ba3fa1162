#include "log/witness.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/async.h"
#include "base/envelope.h"
#include "log/bid.h"
#include "log/listing.h"
#include "log/roots.h"
#include "log/twin.h"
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

// If the checkpoint holds a record, its epoch went on, to a later record or a fence that stays
// (L3).
Task<Result<bool>> WentOn(Store& store, LogPosition position, const Root& root) {
  if (root.confirmed > position.slot) {
    const Result<Bytes> commit = co_await store.Get(RecordName({position.epoch, root.confirmed}),
                                                    {.lane = Lane::kLog, .size = 1});
    if (commit.ok()) co_return true;
  }
  const std::string name = RecordName(position);
  CO_ASSIGN_OR_RETURN(const auto later, co_await store.List(name.substr(0, name.rfind('/') + 1),
                                                            TwinName(name), Lane::kLog));
  co_return std::ranges::any_of(later,
                                [](const ObjectInfo& each) { return !ParseBidName(each.name); });
}

}  // namespace

Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed) {
  const Result<bool> held = co_await HoldsRecord(store, cluster, confirmed);
  // The replay reports a damaged record, if it needs it.
  if (held.ok() ? *held : held.Is(ErrorCode::kCorrupt)) co_return false;
  CO_RETURN_IF_ERROR(held);
  Roots roots(store, cluster);
  CO_ASSIGN_OR_RETURN(Root root, co_await roots.Newest());
  if (confirmed.slot > root.cut_slot) co_return true;
  for (;;) {
    const Epoch cut_epoch = root.added->cut_epoch;
    if (cut_epoch == confirmed.epoch) co_return false;
    CO_ASSIGN_OR_RETURN(const bool went_on, co_await WentOn(store, confirmed, root));
    if (went_on) co_return false;
    // The epoch had ended before the listing, which cannot have missed its fence.
    if (cut_epoch != Epoch{}) co_return true;
    // An earlier release's root does not say so. In a live epoch, all that a listing was about to
    // show may have been collected meanwhile.
    const Slot floor = root.floor;
    CO_ASSIGN_OR_RETURN(root, co_await roots.Newest());
    if (root.floor == floor) co_return true;
  }
}

bool Witness::HasNote(const std::string& directory) {
  return !directory.empty() &&
         access(fmt::format("{}/{}", directory, kFileName).c_str(), F_OK) == 0;
}

Witness::Witness(std::string directory, ClusterId cluster)
    : directory_(std::move(directory)),
      cluster_(cluster),
      disk_(new Workers(1), [](Workers* disk) { CloseOrLeave(disk, kDiskPatience); }) {}

Task<Status> Witness::Check(Store& store) {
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

Task<> Witness::Note(LogPosition position) {
  if (position.slot <= noted_) co_return;
  noted_ = position.slot;
  const Promise<Status> written;
  disk_->Post([written, path = directory_, cluster = cluster_, position] {
    written.Set(WriteNote(path, cluster, position));
  });
  std::ignore = co_await written.future();
}

}  // namespace varve
