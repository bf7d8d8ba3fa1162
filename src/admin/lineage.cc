#include "admin/lineage.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "admin/backup_store.h"
#include "admin/offline_tree.h"
#include "base/async.h"
#include "base/limits.h"
#include "client/pin.h"
#include "client/scan.h"

namespace varve {
namespace {

template <typename... Args>
Error Refuse(fmt::format_string<Args...> cause, Args&&... args) {
  return MakeError(ErrorCode::kInvalid,
                   "this store holds backups of another cluster: {}. Nothing was changed. Back up "
                   "to an empty store, or use `varve restore` to get this store's rows back",
                   fmt::format(cause, std::forward<Args>(args)...));
}

// Walks a backup's rows beside those of some later state, and sees what became of them. A version
// is the microsecond of a commit, so only a restore gives two clusters the same key and version.
class Comparison {
 public:
  Comparison(const Checkpoint& backups, Timestamp ts)
      : ts_(ts), rows_(NewStateCursor(backups, ts, /*keys_only=*/true)) {}

  // Takes the later state's next row.
  Task<Status> Add(std::string_view key, Timestamp version) {
    CO_RETURN_IF_ERROR(co_await Reach(key));
    const bool same_key = !rows_->done() && rows_->row().key == key;
    if (same_key && rows_->row().ts == version) {
      newest_shared_ = std::max(newest_shared_, version);
    } else if (version <= ts_) {
      contradicted_ = true;
    }
    if (same_key) Pass();
    co_return kOk;
  }

  Task<Status> Finish() { return Reach(std::nullopt); }

  // The newest version in the backup, and the newest that both have. Zero if there is none.
  Timestamp newest() const { return newest_; }
  Timestamp newest_shared() const { return newest_shared_; }
  bool keys_were_deleted() const { return keys_were_deleted_; }
  // Whether the later state has a row that is as old as the backup, but is not in it.
  bool contradicted() const { return contradicted_; }

 private:
  Task<Status> Reach(std::optional<std::string_view> key) {
    for (;; Pass()) {
      if (rows_->waiting()) CO_RETURN_IF_ERROR(co_await rows_->Load());
      if (rows_->done() || (key && rows_->row().key >= *key)) co_return kOk;
      keys_were_deleted_ = true;
    }
  }

  void Pass() {
    newest_ = std::max(newest_, rows_->row().ts);
    rows_->NextKey();
  }

  Timestamp ts_;
  std::unique_ptr<RowCursor> rows_;
  Timestamp newest_;
  Timestamp newest_shared_;
  bool keys_were_deleted_ = false;
  bool contradicted_ = false;
};

// Pins `ts`, or else the oldest timestamp after it that can still be read.
Task<Result<Timestamp>> PinOldest(client::Client& client, client::Pin& pin, Timestamp ts) {
  for (;;) {
    const Result<Timestamp> pinned = co_await pin.Take(fmt::to_string(ts.value));
    if (!pinned.Is(ErrorCode::kTooOld)) co_return pinned;
    CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
    const Timestamp horizon{info.Integer("varve_horizon_ts")};
    // A cluster that release 0.3.0 upgraded may refuse its own horizon.
    if (horizon == ts) co_return co_await pin.Take("LATEST");
    ts = horizon;
  }
}

Task<Status> AddRows(client::Client& client, Timestamp ts, Comparison& comparison) {
  client::Scan scan(client, ts, {.keys_only = true, .page_rows = kMaxPageRows});
  while (!scan.done()) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    for (const client::Row& row : page.rows) {
      CO_RETURN_IF_ERROR(co_await comparison.Add(row.key, row.version));
    }
  }
  co_return co_await comparison.Finish();
}

// Versions up to this could have come from a backup that lacks version `newest`.
Timestamp Inherited(Lineage lineage, const Checkpoint& backups, Timestamp newest) {
  const Manifest& manifest = backups.manifest();
  const std::vector<Pin>& kept = manifest.cut.state.pins;
  const bool some_are_gone = manifest.ref.id.value > std::ssize(kept);
  Timestamp inherited;
  if (some_are_gone && kept.front().ts >= newest) inherited = newest - 1us;
  for (const Pin& earlier : kept) {
    if (earlier.ts < newest) inherited = earlier.ts;
  }
  const std::optional<Origin>& origin = lineage.origin;
  if (origin && (origin->ts < newest || origin->backup_store != backups.storage().cluster)) {
    inherited = std::max(inherited, origin->ts);
  }
  return inherited;
}

enum class RowMatch : uint8_t {
  kNone,
  // It has some of the backup's own rows, as a copy of the store from before the backup may too.
  kSameOrCopy,
  kSame,
};

// Whether the cluster's rows show that its past includes the backup.
Task<Result<RowMatch>> MatchRows(client::Client& client, Lineage lineage, const Checkpoint& backups,
                                 Pin backup) {
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp at, co_await PinOldest(client, pin, backup.ts));
  Comparison comparison(backups, backup.ts);
  const Status compared = co_await AddRows(client, at, comparison);
  std::ignore = co_await pin.Release();  // If this fails, the pin soon expires.
  CO_RETURN_IF_ERROR(compared);

  const Manifest& manifest = backups.manifest();
  const Timestamp newest = comparison.newest();
  // It has nothing to lose.
  if (newest == Timestamp{} && !SourceOf(backup, manifest)) co_return RowMatch::kSame;
  if (comparison.contradicted() || (at == backup.ts && comparison.keys_were_deleted()) ||
      comparison.newest_shared() <= Inherited(lineage, backups, newest)) {
    co_return RowMatch::kNone;
  }
  // Below the horizon, a row that a copy never had looks like one that has since been changed. But
  // whoever has the backup's newest row has had all the others.
  co_return at == backup.ts || comparison.newest_shared() == newest ? RowMatch::kSame
                                                                    : RowMatch::kSameOrCopy;
}

// Whether a backup keeps one of the rows of the one before it, or else all of its keys.
Task<Result<bool>> CarriesOn(const Checkpoint& backups, Timestamp before, Timestamp ts) {
  Comparison comparison(backups, before);
  for (const auto rows = NewStateCursor(backups, ts, /*keys_only=*/true);; rows->NextKey()) {
    if (rows->waiting()) CO_RETURN_IF_ERROR(co_await rows->Load());
    if (rows->done()) break;
    if (rows->row().ts <= before) co_return true;
    CO_RETURN_IF_ERROR(co_await comparison.Add(rows->row().key, rows->row().ts));
  }
  CO_RETURN_IF_ERROR(co_await comparison.Finish());
  co_return !comparison.keys_were_deleted();
}

// Release 0.1.0 took any cluster, so its newest backups may already be of the wrong one.
Task<Status> CheckEarlierBackups(client::Client& client, Lineage lineage,
                                 const Checkpoint& backups) {
  const Manifest& manifest = backups.manifest();
  const std::vector<Pin>& kept = manifest.cut.state.pins;
  for (size_t next = kept.size() - 1; next > 0 && !SourceOf(kept[next], manifest); --next) {
    const Pin& backup = kept[next - 1];
    if (SourceOf(backup, manifest) == lineage.id) break;
    CO_ASSIGN_OR_RETURN(const bool carries_on,
                        co_await CarriesOn(backups, backup.ts, kept[next].ts));
    if (carries_on) continue;
    CO_ASSIGN_OR_RETURN(const RowMatch match, co_await MatchRows(client, lineage, backups, backup));
    if (match == RowMatch::kNone) {
      co_return Refuse(
          "the one at {} has no row in common with the next, at {}, or with cluster {:016x}",
          backup.ts, kept[next].ts, lineage.id.value);
    }
  }
  co_return kOk;
}

// Why a cluster is not the heir of the newest backup's source.
Error NotTheHeir(Lineage lineage, const Checkpoint& backups, ClusterId source) {
  const Manifest& manifest = backups.manifest();
  const auto made_it = [&](const Pin& pin) { return SourceOf(pin, manifest) == lineage.id; };
  if (std::ranges::any_of(manifest.cut.state.pins, made_it)) {
    return Refuse("cluster {:016x} was restored from it, and has taken over from cluster {:016x}",
                  source.value, lineage.id.value);
  }
  if (!lineage.origin) {
    return Refuse(
        "the last, at {}, is of cluster {:016x}, and cluster {:016x} has no record of having been "
        "restored from it",
        backups.cut_ts(), source.value, lineage.id.value);
  }
  if (lineage.origin->backup_store != backups.storage().cluster) {
    return Refuse("cluster {:016x} was restored from a different backup store", lineage.id.value);
  }
  return Refuse(
      "cluster {:016x} was restored from the one at {}, but cluster {:016x} has since made the one "
      "at {}",
      lineage.id.value, lineage.origin->ts, source.value, backups.cut_ts());
}

Error MayBeACopy(Timestamp backup_ts) {
  return MakeError(
      ErrorCode::kInvalid,
      "the cluster's rows do not show that it made the last backup, at {}, so it may run on a copy "
      "of the store that was backed up. Nothing was changed. If it is the original, back it up "
      "once with --not-a-copy",
      backup_ts);
}

// For a backup that recorded no leader, as none of release 0.1.0 did.
Task<Status> CheckSameRows(client::Client& client, Lineage lineage, const Checkpoint& backups) {
  const Pin& newest = backups.manifest().cut.state.pins.back();
  CO_ASSIGN_OR_RETURN(const RowMatch match, co_await MatchRows(client, lineage, backups, newest));
  if (match != RowMatch::kSame) co_return MayBeACopy(newest.ts);
  co_return kOk;
}

// For a store whose newest backup names no cluster, as none of release 0.1.0 does.
Task<Status> CheckUnnamedBackups(client::Client& client, Lineage lineage, const Checkpoint& backups,
                                 bool not_a_copy) {
  const Pin& newest = backups.manifest().cut.state.pins.back();
  CO_ASSIGN_OR_RETURN(const RowMatch match, co_await MatchRows(client, lineage, backups, newest));
  if (match == RowMatch::kNone) {
    co_return Refuse(
        "the last, at {}, names no cluster, and the rows of cluster {:016x} do not show that it "
        "comes from that backup",
        newest.ts, lineage.id.value);
  }
  if (match == RowMatch::kSameOrCopy && !not_a_copy) co_return MayBeACopy(newest.ts);
  co_return co_await CheckEarlierBackups(client, lineage, backups);
}

// A copy of the cluster's store has its id, but from the moment of copying has had other leaders.
Task<Status> CheckSamePast(client::Client& client, Lineage lineage, const Checkpoint& backups,
                           bool not_a_copy) {
  const Epoch& recorded = backups.manifest().cut.leadership.epoch;
  const Timestamp ts = backups.cut_ts();
  if (recorded.number != ts.value) {
    co_return not_a_copy ? kOk : co_await CheckSameRows(client, lineage, backups);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<Reign> reigns, co_await FetchReigns(client, ts));
  const Epoch own = LeaderAt(reigns, ts);
  if (own == recorded) co_return kOk;
  if (own == Epoch{}) {
    if (not_a_copy || std::ranges::count(reigns, recorded.nonce, &Reign::nonce) > 0) co_return kOk;
    co_return MakeError(
        ErrorCode::kInvalid,
        "the cluster does not know who led it at {}, the last backup, as after {} changes of "
        "leader, so it may run on a copy of the store that was backed up. Nothing was changed. If "
        "it is the original, back it up once with --not-a-copy",
        ts, kReignsRemembered);
  }
  co_return Refuse(
      "this one has the same id, but had another leader at {}, the last backup. One of the two "
      "runs on a copy of the other's store, or the store was put back to an earlier state",
      ts);
}

// The saved changes are newer than the backup, so they tell of copies that it cannot.
Task<Status> CheckSameTrail(client::Client& client, Lineage lineage, const Checkpoint& backups,
                            const Trail& trail, bool not_a_copy) {
  if (trail.empty()) co_return co_await CheckSamePast(client, lineage, backups, not_a_copy);
  const Point end = trail.back().until;
  CO_ASSIGN_OR_RETURN(const Point own, co_await PointAt(client, end.ts));
  if (own == end) co_return kOk;
  CO_RETURN_IF_ERROR(co_await CheckSamePast(client, lineage, backups, not_a_copy));
  if (not_a_copy) co_return kOk;
  co_return MakeError(
      ErrorCode::kInvalid,
      "the cluster does not show that it made the changes that are saved up to {}, so it may run "
      "on a copy of the store that was backed up, or on an earlier state of it. Nothing was "
      "changed. Back up to an empty store, or if it replaces the original, once with --not-a-copy",
      end.ts);
}

}  // namespace

Task<Result<std::vector<Reign>>> FetchReigns(client::Client& client, Timestamp ts) {
  constexpr Duration kPause = 100ms;
  std::vector<Reign> reigns;
  // The node in use may have changed since `ts` was read, to one that is behind.
  for (Duration waited{}; waited < kMaxLag; waited += kPause) {
    CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
    if (info.Integer("varve_applied_ts") < ts.value) {
      // This leaves a node that is cut off, which would still answer INFO.
      CO_RETURN_IF_ERROR(co_await client.CallForInteger({"NOW"}));
      co_await Sleep(kPause);
      continue;
    }
    const std::vector<std::string> words =
        absl::StrSplit(info.Text("varve_reigns"), absl::ByAnyChar(" @"));
    for (size_t i = 0; i + 1 < words.size(); i += 2) {
      if (Reign reign; absl::SimpleHexAtoi(words[i], &reign.nonce) &&
                       absl::SimpleAtoi(words[i + 1], &reign.after_ts.value)) {
        reigns.push_back(reign);
      }
    }
    break;
  }
  co_return reigns;
}

Epoch LeaderAt(const std::vector<Reign>& reigns, Timestamp ts) {
  Epoch mark;
  for (const Reign& reign : reigns) {
    if (reign.after_ts < ts) mark = {ts.value, reign.nonce};
  }
  return mark;
}

Task<Result<Point>> PointAt(client::Client& client, Timestamp ts) {
  CO_ASSIGN_OR_RETURN(const std::vector<Reign> reigns, co_await FetchReigns(client, ts));
  co_return PointOf(ts, LeaderAt(reigns, ts));
}

Task<Result<bool>> IsReadable(client::Client& client, Timestamp ts) {
  const Result<Bytes> page =
      co_await client.Call({"RANGE", fmt::to_string(ts.value), "FROM", "b", "BEFORE", "a"});
  if (page.ok() || page.Is(ErrorCode::kTooOld)) co_return page.ok();
  co_return page.error();
}

Task<Result<Epoch>> ReignMarkOf(client::Client& client, Timestamp ts) {
  CO_ASSIGN_OR_RETURN(const std::vector<Reign> reigns, co_await FetchReigns(client, ts));
  const Epoch leader = LeaderAt(reigns, ts);
  const bool knows_all = !reigns.empty() && reigns.size() < kReignsRemembered;
  // Nobody led then. A later leader will do, since clusters that have both had it share all that
  // came before.
  if (leader == Epoch{} && knows_all) co_return Epoch{ts.value, reigns.back().nonce};
  co_return leader;
}

Result<Lineage> ParseLineage(const client::Info& info) {
  Lineage lineage;
  if (!absl::SimpleHexAtoi(info.Text("varve_cluster_id"), &lineage.id.value)) {
    return Error{ErrorCode::kInvalid, "the node does not say which cluster it belongs to"};
  }
  if (ClusterId from; absl::SimpleHexAtoi(info.Text("varve_restored_from"), &from.value)) {
    lineage.origin = {from, {info.Integer("varve_restored_ts")}};
    lineage.own_from =
        std::max(Timestamp{info.Integer("varve_restored_on_ts")}, lineage.origin->ts + 1us);
  }
  return lineage;
}

Task<Status> CheckLineage(client::Client& client, Lineage lineage, const Checkpoint& backups,
                          const Trail& trail, bool not_a_copy, bool takes_over) {
  if (backups.manifest().cut.state.pins.empty()) co_return kOk;
  const Pin& newest = backups.manifest().cut.state.pins.back();
  const std::optional<ClusterId> source = SourceOf(newest, backups.manifest());
  if (source == lineage.id) {
    co_return co_await CheckSameTrail(client, lineage, backups, trail, not_a_copy);
  }
  const std::optional<Origin>& origin = lineage.origin;
  const Timestamp reach = trail.empty() ? newest.ts : trail.back().until.ts;
  if (!origin || origin->backup_store != backups.storage().cluster || origin->ts < newest.ts ||
      origin->ts > reach) {
    // Rows settle nothing here, since a cluster shares them with the one that has replaced it.
    if (source) co_return NotTheHeir(lineage, backups, *source);
    CO_RETURN_IF_ERROR(co_await CheckUnnamedBackups(client, lineage, backups, not_a_copy));
  }
  if (!lineage.origin || takes_over) co_return kOk;
  co_return MakeError(
      ErrorCode::kInvalid,
      "this cluster was restored from a backup, and the one that the store backs up may still be "
      "in "
      "use. Nothing was changed. If it is, back this cluster up to an empty store. If this cluster "
      "replaces it for good, back up once with --take-over {:016x}, and the store will refuse the "
      "other from then on",
      lineage.id.value);
}

}  // namespace varve
