#include "cluster/old_log.h"

#include <spdlog/spdlog.h>

#include "cluster/following/salvage.h"
#include "compaction/jobs.h"
#include "migration/lost_history.h"
#include "migration/migrate.h"
#include "migration/old_record.h"
#include "migration/unproved_end.h"

namespace varve {
namespace {

// Salvage collects only by a settled root, and release 0.1.0 kept no filler. An old root allows
// this sweep by the rules that it was written under.
Task<> MakeRoom(NodeContext& node, Salvage& salvage) {
  co_await salvage.MakeRoom();
  std::ignore = co_await Sweep(node.replica.view().checkpoint);
}

}  // namespace

Task<Result<bool>> FacesOldLog(NodeContext& node) {
  const Storage& storage = node.shared.environment.storage;
  return format2::IsOld(*storage.store, storage.cluster, node.replica.tailer().next().epoch);
}

Task<Result<bool>> ApplyOldLog(NodeContext& node) {
  const Storage& storage = node.shared.environment.storage;
  Tailer& tailer = node.replica.tailer();
  spdlog::info("reading the log of an earlier release, from {}", RecordName(tailer.next()));
  Salvage salvage(node);
  const auto check_end = [&](const format2::OldLog&) -> Status {
    if (NeedsLatches(*storage.store)) return UnprovedEnd();
    return kOk;
  };
  CO_ASSIGN_OR_RETURN(auto records, co_await format2::Migrate(
                                        *storage.store, storage.cluster, node.roots, tailer.next(),
                                        [&] { return MakeRoom(node, salvage); }, check_end));
  if (!records) co_return false;
  const CheckpointPtr checkpoint = node.replica.view().checkpoint;
  const Status marked = co_await format2::MarkLostHistory(*checkpoint, *records);
  if (marked.Is(ErrorCode::kUnavailable)) co_return false;
  CO_RETURN_IF_ERROR(marked);
  for (Record& record : *records) {
    const LogPosition position = record.from();
    if (record.start() != nullptr) {
      tailer.ConfirmOwn(record);
    } else {
      tailer.Offer(std::move(record));
    }
    if (node.replica.applied_slot() != position.slot) {
      co_return MakeError(ErrorCode::kCorrupt, "{} cannot follow the record before it",
                          RecordName(position));
    }
  }
  spdlog::info("the store is in format {} from slot {} on, and earlier releases cannot use it",
               kFirstExtensibleFormat, node.replica.applied_slot());
  co_return true;
}

}  // namespace varve
