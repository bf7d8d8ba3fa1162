#include "admin/verify.h"

#include <deque>
#include <optional>
#include <set>

#include <spdlog/spdlog.h>

#include "admin/backup_store.h"
#include "admin/changes/segment_verifier.h"
#include "admin/offline_tree.h"
#include "admin/tree_verifier.h"
#include "base/envelope.h"
#include "catalog/anchors.h"
#include "catalog/identity.h"
#include "layers/manifest_store.h"
#include "log/batch.h"
#include "log/epochs.h"
#include "log/listing.h"
#include "log/tailer.h"
#include "migration/old_log.h"
#include "store/absence.h"

namespace varve {
namespace {

constexpr size_t kReadsInFlight = 32;
// The widest gap whose objects are named. A stray name may have any number.
constexpr int64_t kMostMissing = 100'000;

template <typename T>
Status StatusOf(const Result<T>& result) {
  RETURN_IF_ERROR(result);
  return kOk;
}

Error Changing() {
  return {ErrorCode::kUnavailable, "the store is changing; stop its nodes first"};
}

// The last of some numbers, which are in order, that is not far beyond `expected`. Or else 0.
int64_t LastPlausible(const std::vector<int64_t>& listed, int64_t expected) {
  const auto stray = std::ranges::upper_bound(listed, expected + kMostMissing);
  return stray == listed.begin() ? 0 : stray[-1];
}

class Verifier {
 public:
  Verifier(Store& store, ClusterId cluster, std::optional<ClusterId> family)
      : store_(store), cluster_(cluster), storage_(store, cluster, family) {}

  Task<Result<VerifyReport>> Run(bool has_log) {
    const Status checked = co_await CheckAll(has_log);
    if (report_.damaged.empty()) CO_RETURN_IF_ERROR(checked);
    if (!checked.ok()) report_.outcome = checked;
    co_return report_;
  }

 private:
  Task<Status> CheckAll(bool has_log) {
    CO_ASSIGN_OR_RETURN(std::optional<Root> root, co_await CheckRoots(/*collected=*/has_log));
    if (!root) co_return kOk;
    CO_ASSIGN_OR_RETURN(root, co_await CheckAnchors(*root));
    CO_ASSIGN_OR_RETURN(const std::optional<Cut> cut, co_await CheckCheckpoint(root->checkpoint));
    if (!cut) co_return kOk;
    if (!has_log) {
      if (!cut->state.pins.empty()) co_return co_await CheckSegments(storage_.get(), report_);
      co_return Error{ErrorCode::kInvalid, "the store holds no finished backup"};
    }

    CO_RETURN_IF_ERROR(report_.Note(std::string(kOriginName), co_await CheckOrigin(cut->state)));
    std::optional<LogPosition> first = LogPosition{cut->leadership.epoch, cut->slot + 1};
    CO_ASSIGN_OR_RETURN(const int64_t old_epochs, co_await CheckEpochs(first->epoch));
    if (first->epoch.number < old_epochs) {
      CO_ASSIGN_OR_RETURN(first, co_await CheckOldLog(*root, *first));
    }
    if (first) CO_RETURN_IF_ERROR(co_await CheckLog(*root, *first));
    CO_RETURN_IF_ERROR(co_await trees_.CheckQueuedValues(true));
    CO_RETURN_IF_ERROR(co_await CheckNoEpochIsForked());
    if (committed_ && committed_->id > root->checkpoint.id) {
      // Each of its values is in the older checkpoint or the log, though perhaps in another blob.
      const uint64_t large_values = report_.large_values;
      CO_RETURN_IF_ERROR(co_await CheckCheckpoint(*committed_));
      report_.large_values = large_values;
    }
    co_return kOk;
  }

  Task<Status> CheckOrigin(const ClusterState& state) {
    CO_ASSIGN_OR_RETURN(const std::optional<Origin> origin, co_await LoadOrigin(store_, cluster_));
    if (origin || state.restored_on == Timestamp{}) co_return kOk;
    co_return MakeError(ErrorCode::kNotFound, "{} is missing, though the cluster was restored",
                        kOriginName);
  }

  // Gives the newest root, if it is sound. What an older one names may rightly be gone.
  Task<Result<std::optional<Root>>> CheckRoots(bool collected) {
    CO_ASSIGN_OR_RETURN(const RootOwner owner, co_await LoadRootOwner(store_, cluster_));
    CO_ASSIGN_OR_RETURN(const std::vector<int64_t> listed, co_await ListRoots(store_, owner));
    const int64_t count = std::max<int64_t>(
        LastPlausible(listed, std::ssize(listed) * (collected ? kRootsToAMilestone : 1)), 1);
    std::vector<int64_t> numbers;
    for (int64_t number = 1; number <= count; ++number) {
      if (!collected || !MayBeDeleted(number, count)) numbers.push_back(number);
    }

    std::optional<Backups> backups;
    if (!collected) {
      // If this fails, the checks below name the cause.
      if (auto loaded = co_await LoadBackups(storage_.get()); loaded.ok()) backups = *loaded;
    }
    std::optional<Root> newest;
    std::deque<Future<Result<Bytes>>> reads;
    for (size_t i = 0; i < numbers.size(); ++i, reads.pop_front()) {
      while (reads.size() < kReadsInFlight && i + reads.size() < numbers.size()) {
        reads.push_back(store_.Get(RootName(numbers[i + reads.size()], owner), {}));
      }
      const std::string name = RootName(numbers[i], owner);
      const Result<Bytes> object = co_await reads.front();
      const Result<Root> root = object.ok() ? UnsealRoot(cluster_, name, *object) : object.error();
      if (backups && (root.Is(ErrorCode::kCorrupt) || root.Is(ErrorCode::kNotFound))) {
        CO_ASSIGN_OR_RETURN(const bool passed_over, co_await WasPassedOver(*backups, numbers[i]));
        if (passed_over) continue;
      }
      CO_RETURN_IF_ERROR(report_.Note(name, StatusOf(root)));
      newest = root.ok() ? std::optional(*root) : std::nullopt;
    }
    report_.roots = numbers.size();
    co_return newest;
  }

  // Gives where a node starts: at the last sound anchor, if that is later than the newest root.
  Task<Result<Root>> CheckAnchors(Root root) {
    if (AbsenceIn(store_) == Absence::kProved) co_return root;
    CO_ASSIGN_OR_RETURN(const auto listed,
                        co_await ListManifests(store_, Lane::kClient, kAnchorPrefix));
    for (const CheckpointRef checkpoint : listed) {
      Result<Root> anchor = co_await LoadAnchor(store_, cluster_, checkpoint);
      const bool later = checkpoint.id > root.checkpoint.id;
      // A leader's last delete may still have been under way.
      if (anchor.Is(ErrorCode::kNotFound) && !later) continue;
      CO_RETURN_IF_ERROR(report_.Note(NameUnder(kAnchorPrefix, checkpoint), StatusOf(anchor)));
      if (!anchor.ok() || !later) continue;
      anchor->number = root.number;
      root = *anchor;
    }
    co_return root;
  }

  // Gives the manifest's cut, if it is sound.
  Task<Result<std::optional<Cut>>> CheckCheckpoint(CheckpointRef ref) {
    const Result<Manifest> manifest = co_await LoadManifest(storage_.get(), ref);
    CO_RETURN_IF_ERROR(report_.Note(ManifestName(ref), StatusOf(manifest)));
    if (!manifest.ok()) co_return std::nullopt;
    CO_RETURN_IF_ERROR(co_await trees_.CheckTree(manifest->tree, ManifestName(ref)));
    co_return manifest->cut;
  }

  // Every claim is needed, since its loss would open a deposed leader's gate. So is each start that
  // leads to the newest. Gives how many epochs an earlier release began: perhaps all.
  Task<Result<int64_t>> CheckEpochs(Epoch at_cut) {
    CO_ASSIGN_OR_RETURN(const bool migrated, co_await format2::IsOld(store_, cluster_, {}));
    CO_ASSIGN_OR_RETURN(const std::vector<int64_t> listed, co_await ListEpochs(store_, cluster_));
    if (migrated && listed.empty()) co_return INT64_MAX;
    int64_t first = migrated ? listed.front() : 1;
    std::set<int64_t> begun = {at_cut.number};
    for (int64_t number =
             std::max(LastPlausible(listed, first + std::ssize(listed)), at_cut.number);
         number >= first; --number) {
      const std::string name = ClaimName(cluster_, number);
      const Future<Result<Bytes>> read = store_.Get(name, {});
      const Result<Record> start = co_await LoadStart(store_, cluster_, number);
      const Result<Bytes> claim = co_await read;
      CO_RETURN_IF_ERROR(NoteNumber(name, claim));
      if (start.Is(ErrorCode::kNotFound) && !begun.contains(number)) continue;
      CO_RETURN_IF_ERROR(report_.Note(StartName(cluster_, number), StatusOf(start)));
      if (!start.ok()) continue;
      const Epoch previous = start->from().epoch;
      begun.insert(previous.number);
      if (migrated)
        first = std::min(first, previous.number + (format2::IsClosing(previous) ? 1 : 0));
    }
    co_return migrated ? first : 0;
  }

  // Gives where the log goes on in today's format, if it does.
  Task<Result<std::optional<LogPosition>>> CheckOldLog(Root root, LogPosition first) {
    for (;;) {
      format2::OldLog log(store_, cluster_, first, root.confirmed);
      const Result<format2::OldLog::End> end = co_await log.ReadToEnd();
      Roots roots(store_, cluster_, root);
      CO_ASSIGN_OR_RETURN(const Root newest, co_await roots.Advance());
      // A killed leader may have left a later anchor, but only a root allows collection.
      const bool passed = newest.number > root.number && newest.cut_slot > root.cut_slot;
      if (end.Is(ErrorCode::kExists) || passed) co_return Changing();
      const LogPosition last = log.next();
      CO_RETURN_IF_ERROR(report_.Note(RecordName(last), StatusOf(end)));
      const Result<std::vector<Record>> records = std::move(log).Upgraded();
      // The message names its object.
      if (assembler_) CO_RETURN_IF_ERROR(report_.Note("", StatusOf(records)));
      for (size_t i = 0; records.ok() && i < records->size(); ++i) {
        CO_RETURN_IF_ERROR(Inspect((*records)[i]));
      }

      if (end.ok() && *end == format2::OldLog::End::kOpen) co_return std::nullopt;
      if (end.ok()) co_return format2::Stopper(last).position;
      CO_ASSIGN_OR_RETURN(const std::optional<LogPosition> next, co_await Skip(last));
      if (!next || format2::IsClosing(next->epoch)) co_return next;
      first = *next;
    }
  }

  // Follows the log as a node does.
  Task<Status> CheckLog(Root root, LogPosition first) {
    Roots roots(store_, cluster_, root);
    for (;;) {
      Tailer tailer(store_, cluster_, roots, 0,
                    [this](const Record& record, Instant) { return Inspect(record); });
      root.cut_slot = first.slot - 1;
      tailer.Restart(root, first.epoch);
      const Status followed = co_await Follow(tailer);
      // Only their leader knew that these were confirmed, and it may have acknowledged them.
      for (const auto& last : tailer.unconfirmed()) CO_RETURN_IF_ERROR(Inspect(last.record));
      const LogPosition bad = tailer.next();
      if (followed.ok()) co_return co_await CheckLatches(tailer);
      CO_RETURN_IF_ERROR(co_await NoteBreak(tailer, followed.error()));
      CO_ASSIGN_OR_RETURN(const std::optional<LogPosition> next, co_await Skip(bad));
      if (!next) co_return kOk;
      first = *next;
    }
  }

  // A record that is only reported missing may come back, so that stays the outcome of the run.
  Task<Status> NoteBreak(const Tailer& tailer, Error error) {
    const std::string name = RecordName(tailer.next());
    if (error.code == ErrorCode::kUnavailable && tailer.has_gap()) {
      CO_ASSIGN_OR_RETURN(const bool exists, co_await store_.Exists(name, Lane::kClient));
      if (exists) co_return error;
      report_.outcome = error;
      error.code = ErrorCode::kNotFound;
    }
    co_return report_.Note(name, error);
  }

  // A successor needs the mark at the log's end, and the epoch's rounds. Only a later leader
  // deletes them, so their absence may also mean that the store has lost its start.
  Task<Status> CheckLatches(const Tailer& tailer) {
    const std::optional<Latches> latches = tailer.last_latches();
    if (tailer.next().epoch.number == 0) co_return co_await CheckFirstRounds(tailer);
    if (!latches) co_return kOk;
    CO_RETURN_IF_ERROR(co_await CheckLatch(latches->marks.front()));
    // CheckEpochs has reported a bad start. A candidate that was cut short may have destroyed a
    // latch that it was raising, which does no harm.
    const Result<Record> start = co_await LoadStart(store_, cluster_, tailer.next().epoch.number);
    if (start.ok() && start->latches && tailer.tail().last_claim <= start->position.epoch.number) {
      CO_RETURN_IF_ERROR(co_await CheckLatch(latches->gate));
      CO_RETURN_IF_ERROR(co_await CheckRounds(start->latches->rounds));
    }
    co_return kOk;
  }

  Task<Status> CheckFirstRounds(const Tailer& tailer) {
    if (!NeedsLatches(store_)) co_return kOk;
    const Result<Root> first = co_await LoadRoot(store_, cluster_, 1);
    if (!first.ok()) co_return report_.Note(RootName(1), first.error());
    std::vector<Round> rounds = first->rounds;
    // Candidates may have spent the others.
    if (tailer.tail().last_claim > 0 && !rounds.empty()) rounds = {rounds.back()};
    co_return co_await CheckRounds(std::move(rounds));
  }

  Task<Status> CheckRounds(std::vector<Round> rounds) {
    for (const Round& round : rounds) {
      CO_RETURN_IF_ERROR(co_await CheckLatch(round.turnstile));
      CO_RETURN_IF_ERROR(co_await CheckLatch(round.pledge));
    }
    co_return kOk;
  }

  Task<Status> CheckLatch(Latch latch) {
    const std::string name = LatchName(latch);
    const Result<Bytes> object = co_await store_.Get(name, {});
    co_return NoteNumber(name, object);
  }

  // For a claim or a latch.
  Status NoteNumber(const std::string& name, const Result<Bytes>& object) {
    return report_.Note(
        name, object.ok() ? StatusOf(Unseal<uint64_t>(cluster_, name, *object)) : object.error());
  }

  // Gives the next record that there is after a bad one.
  Task<Result<std::optional<LogPosition>>> Skip(LogPosition bad) {
    assembler_.reset();
    CO_ASSIGN_OR_RETURN(const auto later, co_await ListLog(store_, RecordName(bad), {}));
    if (later.empty()) co_return std::nullopt;
    const LogPosition next = later.front().front();
    if (next.epoch == bad.epoch) NoteMissing(bad, std::min(next.slot, bad.slot + kMostMissing));
    co_return next;
  }

  // The last of an epoch's records that is sound, in any format. A stopper is no leader's.
  Task<Result<std::optional<LogPosition>>> LastOfLeader(EpochRecords records) {
    if (format2::IsClosing(records.front().epoch)) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(const auto record, co_await LastSoundRecord(store_, cluster_, records));
    if (record) co_return record->position;
    CO_ASSIGN_OR_RETURN(const auto old, co_await format2::LastSoundSlot(store_, cluster_, records));
    co_return old ? std::optional(old->position) : std::nullopt;
  }

  // One candidate wins each number (L8). Of two epochs that shared one, a replay would miss one.
  Task<Status> CheckNoEpochIsForked() {
    CO_ASSIGN_OR_RETURN(const auto epochs, co_await ListLog(store_, "", Lane::kClient));
    for (size_t i = 1; i < epochs.size(); ++i) {
      if (epochs[i - 1].front().epoch.number != epochs[i].front().epoch.number) continue;
      CO_ASSIGN_OR_RETURN(const auto one, co_await LastOfLeader(epochs[i - 1]));
      CO_ASSIGN_OR_RETURN(const auto other, co_await LastOfLeader(epochs[i]));
      if (!one || !other) continue;
      const std::string name = RecordName(*other);
      report_.damaged[name] =
          fmt::format("{} and {} are of two leaders of one epoch: the store has lost its claim",
                      RecordName(*one), name);
    }
    co_return kOk;
  }

  void NoteMissing(LogPosition after, Slot before) {
    for (Slot slot = after.slot + 1; slot < before; slot = slot + 1) {
      const std::string name = RecordName({after.epoch, slot});
      report_.damaged[name] = name + " is missing from the store";
    }
  }

  Task<Status> Follow(Tailer& tailer) {
    std::optional<LogPosition> marked;
    for (bool looked_beyond = false;;) {
      CO_ASSIGN_OR_RETURN(const Tailer::Found found, co_await tailer.Poll());
      CO_RETURN_IF_ERROR(co_await trees_.CheckQueuedValues(false));
      if (found == Tailer::Found::kCollected) co_return Changing();
      if (found == Tailer::Found::kMore) continue;
      // A record is written before its mark is raised, and this poll began after that.
      if (marked == tailer.next()) {
        co_return MissingFrom(
            store_, RecordName(*marked) + " was written, as its mark shows, but is missing");
      }
      if (std::exchange(looked_beyond, true)) co_return kOk;
      if (co_await IsNextMarked(tailer)) marked = tailer.next();
      CO_RETURN_IF_ERROR(co_await tailer.LookBeyond());
    }
  }

  // A mark that cannot be read is left to CheckLatches.
  Task<bool> IsNextMarked(const Tailer& tailer) {
    const std::optional<Latches> latches = tailer.last_latches();
    if (!latches) co_return false;
    const Result<bool> marked = co_await IsMarked(store_, cluster_, *latches, tailer.next().slot);
    co_return marked.ok() && *marked;
  }

  // Damage goes in the report, so this fails only if the record starts a format that is too new.
  Status Inspect(const Record& record) {
    ++report_.records;
    if (!assembler_) return kOk;
    return report_.Note(RecordName(record.position), InspectBatches(record, *assembler_));
  }

  Status InspectBatches(const Record& record, BatchAssembler& assembler) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, assembler.Add(record));
    for (const Batch& batch : batches) RETURN_IF_ERROR(InspectBatch(batch));
    return kOk;
  }

  Status InspectBatch(const Batch& batch) {
    if (batch.checkpoint) committed_ = batch.checkpoint;
    for (const Verdict& verdict : batch.verdicts) {
      for (const Mutation& mutation : verdict.mutations) {
        if (!IsPointer(mutation.kind)) continue;
        RETURN_IF_ERROR(trees_.QueueValue(mutation.At({}).body()));
      }
    }
    return kOk;
  }

  Store& store_;
  ClusterId cluster_;
  OfflineStorage storage_;
  VerifyReport report_;
  TreeVerifier trees_{storage_.get(), report_};
  // Unset after a bad record, which may have been part of a batch.
  std::optional<BatchAssembler> assembler_ = BatchAssembler();
  std::optional<CheckpointRef> committed_;
};

}  // namespace

Status VerifyReport::Note(const std::string& name, const Status& status) {
  if (!status.Is(ErrorCode::kCorrupt) && !status.Is(ErrorCode::kNotFound)) return status;
  const std::string& message = status.error().message;
  damaged.try_emplace(name,
                      message.find(name) == std::string::npos ? name + ": " + message : message);
  return kOk;
}

Task<Result<VerifyReport>> Verify(Store& store) {
  Result<ClusterId> id = co_await LoadBackupId(store);
  const bool is_cluster = id.Is(ErrorCode::kNotFound);
  std::optional<ClusterId> family;
  if (is_cluster) {
    const Result<Identity> identity = co_await LoadIdentity(store);
    if (identity.Is(ErrorCode::kNotFound)) {
      co_return Error{ErrorCode::kInvalid, identity.error().message};
    }
    id = identity.ok() ? Result<ClusterId>(identity->id) : identity.error();
    if (identity.ok()) family = identity->family;
  }
  // Every other checksum covers the id. The message names its object.
  if (id.Is(ErrorCode::kCorrupt)) co_return VerifyReport{.damaged = {{"", id.error().message}}};
  CO_RETURN_IF_ERROR(id);
  if (const Status whole = co_await store.CheckWhole(); !whole.ok()) {
    spdlog::warn("{}", whole.error().message);
  }
  Verifier verifier(store, *id, family);
  co_return co_await verifier.Run(is_cluster);
}

}  // namespace varve
