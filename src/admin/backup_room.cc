#include "admin/backup_room.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "admin/backup_commit.h"
#include "admin/backup_reserve.h"
#include "admin/changes/segment_store.h"
#include "admin/tree_verifier.h"
#include "compaction/jobs.h"

namespace varve {
namespace {

// Those that free the most go first.
constexpr std::array kChoresInOrder = {Chore::kPurge, Chore::kDrain, Chore::kMerge};
// A chore tries steps of these fractions of the usual size, and is given up if the last fails.
constexpr std::array<uint64_t, 3> kStepDivisors = {1, 8, 64};

// The tables and blobs with tickets from `first` to `last`.
Task<Result<std::vector<std::string>>> ListUploads(const Checkpoint& backups, Timestamp first,
                                                   Timestamp last) {
  std::vector<std::string> names;
  for (const ObjectKind kind : {ObjectKind::kTable, ObjectKind::kBlob}) {
    CO_ASSIGN_OR_RETURN(const auto objects,
                        co_await backups.storage().store->List(
                            std::string(ObjectPrefix(kind)),
                            ObjectName(kind, {first - 1us, UINT64_MAX}), Lane::kBulk));
    for (const ObjectInfo& object : objects) {
      const std::optional<ObjectId> id = ParseObjectName(kind, object.name);
      if (id && id->ticket <= last) names.push_back(object.name);
    }
  }
  co_return names;
}

Task<Status> SaveStep(Job job, Manifest& next) {
  CO_ASSIGN_OR_RETURN(const TreeEdit edit, co_await Compact(job));
  ApplyEdit(edit, next.tree);
  co_return co_await SaveInLittleRoom(*job.base, next);
}

}  // namespace

Task<Error> Abandon(const Checkpoint& last, Timestamp ticket, Error error) {
  if (const auto own = co_await ListUploads(last, ticket, ticket); own.ok()) {
    std::ignore = co_await last.storage().store->Delete(*own);
  }
  co_return co_await OvertakenOr(last, std::move(error));
}

Task<Status> DeleteSpentUploads(const Checkpoint& unsaved) {
  const Manifest& manifest = unsaved.manifest();
  const Timestamp ticket = manifest.closed_job_ticket;
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names,
                      co_await ListUploads(unsaved, ticket, ticket));
  absl::flat_hash_set<std::string> used;
  for (const Space space : kSpaces) {
    for (const Run& run : manifest.tree.runs(space)) {
      for (const TableInfo& table : run.tables)
        used.insert(ObjectName(ObjectKind::kTable, table.id));
    }
  }
  for (const BlobInfo& blob : manifest.tree.blobs)
    used.insert(ObjectName(ObjectKind::kBlob, blob.id));
  std::erase_if(names, [&](const std::string& name) { return used.contains(name); });
  co_return names.empty() ? kOk : co_await unsaved.storage().store->Delete(std::move(names));
}

Task<Status> CheckSound(const Checkpoint& last) {
  VerifyReport report;
  TreeVerifier verifier(last.storage(), report);
  const Manifest& manifest = last.manifest();
  CO_RETURN_IF_ERROR(co_await verifier.CheckTree(manifest.tree, ManifestName(manifest.ref)));
  if (report.damaged.empty()) co_return kOk;
  co_return co_await OvertakenOr(
      last, MakeError(ErrorCode::kCorrupt, "{}. Put it back, or back up to an empty store",
                      report.damaged.begin()->second));
}

Task<Result<Backups>> ClearLeftovers(Backups before) {
  const Checkpoint& last = *before.checkpoint;
  const Manifest next = Renumbered(last.manifest());
  CO_ASSIGN_OR_RETURN(
      const auto leftovers,
      co_await ListUploads(last, last.manifest().closed_job_ticket + 1us, next.closed_job_ticket));
  if (leftovers.empty()) {
    // A loser's manifest holds up every sweep until the next root.
    CO_ASSIGN_OR_RETURN(const bool swept, co_await SweepIfUnrivalled(before));
    if (swept) co_return before;
  }
  CO_RETURN_IF_ERROR(co_await SaveInLittleRoom(last, next));
  co_return co_await Commit(before, next);
}

Task<Result<Backups>> MakeRoomForChanges(Backups backups, size_t keep) {
  CO_ASSIGN_OR_RETURN(backups, co_await ClearLeftovers(backups));
  const std::shared_ptr<const Checkpoint> last = backups.checkpoint;
  if (const size_t count = last->manifest().cut.state.pins.size(); count > keep) {
    // No sound backup may make way for a damaged one.
    CO_RETURN_IF_ERROR(co_await CheckSound(*last));
    const Manifest next = Keeping(Renumbered(last->manifest()), keep);
    CO_RETURN_IF_ERROR(co_await SaveInLittleRoom(*last, next));
    CO_ASSIGN_OR_RETURN(backups, co_await Commit(backups, next));
    spdlog::warn("to make room, all but the newest {} of {} backups have been dropped", keep,
                 count);
  }
  CO_RETURN_IF_ERROR(backups.unrivalled);
  CO_RETURN_IF_ERROR(co_await PruneSegments(*backups.checkpoint));
  CO_ASSIGN_OR_RETURN(backups, co_await CompactInSteps(backups));
  co_await KeepReserve(*backups.checkpoint, ReserveFor::kRootsAndStep);
  co_return backups;
}

Task<Result<Backups>> CompactInSteps(Backups backups, size_t keep) {
  for (ByChore<size_t> failures;;) {
    const auto last = std::make_shared<const Checkpoint>(
        backups.checkpoint->storage(), Keeping(backups.checkpoint->manifest(), keep));
    const Backlog backlog = BacklogOf(*last, Room::kShort);
    const auto* chore = std::ranges::find_if(kChoresInOrder, [&](Chore each) {
      return backlog[each] > 0 && failures[each] < kStepDivisors.size();
    });
    if (chore == kChoresInOrder.end()) co_return backups;

    co_await KeepReserve(*last, ReserveFor::kRoots);
    Manifest next = Renumbered(last->manifest());
    const uint64_t usual = StepBytes(Extent::Of(next.tree), last->storage().tuning);
    const Job job{.base = last,
                  .ticket = DrawTicket(next),
                  .room = Room::kShort,
                  .most_bytes = usual / kStepDivisors[failures[*chore]],
                  .chore = *chore,
                  .unreadable_value = UnreadableValue::kFailsTheJob};
    if (const Status saved = co_await SaveStep(job, next); saved.ok()) {
      CO_ASSIGN_OR_RETURN(backups, co_await Commit(backups, std::move(next)));
    } else {
      const Error cause = co_await Abandon(*last, job.ticket, saved.error());
      if (cause.code != ErrorCode::kFull) co_return cause;
      ++failures[*chore];
    }
  }
}

}  // namespace varve
