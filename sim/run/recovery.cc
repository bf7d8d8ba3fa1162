#include "sim/run/recovery.h"

#include <set>

#include <fmt/ranges.h>

#include "base/limits.h"
#include "compaction/room.h"
#include "sim/run/indexes.h"
#include "sim/run/truth.h"

namespace varve::sim {
namespace {

// Covers the longest that a store request is held, and the longest lease and patience in a plan.
constexpr Duration kRecoveryLimit = 60s;

// Sends what `make` gives until it succeeds.
template <typename Function>
Task<Result<const Operation*>> Insist(Client& client, Machine& machine, Function make) {
  const Instant deadline = Now() + kRecoveryLimit;
  while (true) {
    client.MoveTo(machine);
    const Operation* operation = co_await client.Send(make());
    if (operation->ok()) co_return operation;
    if (Now() > deadline) co_return Error{ErrorCode::kUnavailable, Describe(*operation)};
    co_await Sleep(200ms);
  }
}

Task<Result<const Operation*>> Insist(Client& client, Machine& machine, Call call) {
  return Insist(client, machine, [call] { return call; });
}

template <typename Function>
Task<Status> InsistEverywhere(Stage& stage, Client& client, Function make) {
  TaskScope scope;
  std::vector<Future<Result<const Operation*>>> answers;
  answers.reserve(stage.machines.size());
  for (Machine& machine : stage.machines) {
    answers.push_back(Start(scope, Insist(client, machine, make)));
  }
  for (const auto& answer : answers) CO_RETURN_IF_ERROR(co_await answer);
  co_return kOk;
}

Task<Status> LetHistoryGo(Stage& stage, Client& client) {
  Machine& machine = stage.AnyMachine();
  for (const Configure& setting :
       {Configure{{{"retention", 1s}}}, Configure{{{"checkpoint-interval", 500ms}}}}) {
    CO_RETURN_IF_ERROR(co_await Insist(client, machine, Call(AdminCall{setting})));
  }
  CO_ASSIGN_OR_RETURN(const Operation* pins, co_await Insist(client, machine, Call(PinsCall{})));
  for (const PinStatus& pin : pins->As<PinsCall>()->answer) {
    CO_RETURN_IF_ERROR(co_await Insist(client, machine, Call(AdminCall{RemovePin{pin.id}})));
  }
  co_return kOk;
}

// Those of `names` that are still in the store though the leader's checkpoint does not need them.
std::vector<std::string> Garbage(Stage& stage, std::vector<std::string> names) {
  const ViewPtr view = stage.Leader().view();
  const Manifest& manifest = view->checkpoint->manifest();
  std::set<std::string> needed = {"cluster", ManifestName(manifest.ref)};
  if (manifest.chain) {
    for (CheckpointId id = manifest.chain->first; id <= manifest.ref.id; id = id + 1) {
      needed.insert(DeltaName({id, manifest.ref.nonce}));
    }
  }
  for (const Space space : kSpaces) {
    for (const Run& run : manifest.tree.runs(space)) {
      for (const TableInfo& table : run.tables) {
        needed.insert(ObjectName(ObjectKind::kTable, table.id));
      }
    }
  }
  for (const BlobInfo& blob : manifest.tree.blobs) {
    needed.insert(ObjectName(ObjectKind::kBlob, blob.id));
  }
  const std::string own_latches = LatchName({view->leadership->epoch.number, 0});
  std::erase_if(names, [&](const std::string& name) {
    return needed.contains(name) || name.starts_with("roots/") || name.starts_with("reserve/") ||
           name.starts_with("epochs/") || (name.starts_with(kLatchPrefix) && name >= own_latches) ||
           !stage.store().Read(name);
  });
  return names;
}

Task<Status> AwaitCollection(Stage& stage) {
  const std::vector<std::string> names = stage.store().Names();
  const Timestamp applied = stage.Leader().view()->applied_ts();
  for (const Instant deadline = Now() + kRecoveryLimit;; co_await Sleep(250ms)) {
    const std::vector<std::string> garbage = Garbage(stage, names);
    const auto forgot = [&](const Machine& machine) { return machine.view()->horizon() > applied; };
    if (garbage.empty() && std::ranges::all_of(stage.machines, forgot)) co_return kOk;
    if (Now() < deadline) continue;
    if (garbage.empty()) co_return Error{ErrorCode::kUnavailable, "a horizon does not move"};
    co_return MakeError(ErrorCode::kUnavailable, "garbage stays: {}", fmt::join(garbage, " "));
  }
}

// A write that got UNKNOWN may still be in the leader's queue, where writes of other connections
// can pass it. Its marker proves nothing until its time is up.
Task<> OutlastUnknownWrites(Stage& stage) {
  WorldTime settled{};
  for (const Operation& operation : stage.history.operations) {
    if (operation.As<CommitCall>() != nullptr && operation.Is(ErrorCode::kUnknown)) {
      settled = std::max<WorldTime>(settled, operation.answered + kRequestTimeout);
    }
  }
  const WorldTime now = stage.world().now();
  if (settled > now) co_await Sleep(std::chrono::ceil<Duration>(settled - now));
}

Task<Status> ReadMarkers(Stage& stage, Client& client) {
  std::map<std::string, Timestamp> versions;
  RangeQuery query{.range = {.prefix = std::string(kMarkerPrefix)}, .keys_only = true};
  Machine& machine = stage.Leader();
  for (bool more = true; more;) {
    CO_ASSIGN_OR_RETURN(const Operation* read,
                        co_await Insist(client, machine, Call(RangeCall{When::Latest(), query})));
    const Page& page = read->As<RangeCall>()->answer;
    for (const PageRow& row : page.rows) versions.emplace(row.key, row.version);
    more = page.next.has_value();
    query.range.lower = {page.next.value_or(""), false};
  }
  for (Write& write : stage.history.writes) {
    if (write.marker.empty()) write.committed = write.copies.front()->ts();
    if (versions.contains(write.marker)) write.committed = versions[write.marker];
  }
  co_return kOk;
}

Task<Status> AwaitSpace(Stage& stage) {
  // Covers a value's share of its blob's header and checksums.
  constexpr uint64_t kValueOverheadBytes = 64;
  const Truth truth(stage.history);
  uint64_t live = 0;
  for (const PageRow& row : truth.oracle().Scan(stage.Leader().view()->applied_ts())) {
    if (row.value.size() > kNeverSeparatedBytes) live += row.value.size() + kValueOverheadBytes;
  }
  for (const Instant deadline = Now() + kRecoveryLimit;; co_await Sleep(250ms)) {
    const uint64_t blobs = stage.store().TotalBytes("blobs/");
    // Dead values are at most half of the store.
    if (blobs <= 2 * live + stage.store().TotalBytes("tables/")) co_return kOk;
    if (Now() > deadline) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "space is not given back: blobs hold {} bytes for {} live", blobs, live);
    }
  }
}

// Once the leader says that it is done with some time, no row that expired by then is left. The
// oracle has the commit that tries them all delete nothing, so its receipt would show any.
Task<Status> AwaitReaping(Stage& stage, Client& client) {
  const Truth truth(stage.history);
  const Timestamp ts = stage.Leader().view()->applied_ts();
  std::set<std::string> keys;
  for (const Write& write : stage.history.writes) {
    for (size_t i = 0; i < write.commit.expiries.size(); ++i) keys.insert(write.commit.ops[i].key);
  }
  Commit commit;
  for (const std::string& key : keys) {
    if (!truth.oracle().Get(ts, key).present()) commit.ops.push_back({OpKind::kReap, key});
  }
  if (commit.ops.empty()) co_return kOk;
  const Instant deadline = Now() + kRecoveryLimit;
  for (; stage.Leader().view()->state->timer_horizon < ts; co_await Sleep(250ms)) {
    if (Now() > deadline) co_return Error{ErrorCode::kUnavailable, "expired rows stay"};
  }
  CO_ASSIGN_OR_RETURN(const Operation* tried, co_await Insist(client, stage.Leader(), [&] {
                        return CommitCall{&client.Prepare(commit, /*harmless=*/true)};
                      }));
  tried->As<CommitCall>()->write->committed = tried->ts();
  co_return kOk;
}

// Every index gets built, ends with few entries but its rows', answers, and leaves none if dropped.
Task<Status> AwaitIndexes(Stage& stage, Client& client) {
  const std::vector<IndexDefinition> indexes = stage.Leader().view()->state->indexes;
  if (!indexes.empty()) CO_RETURN_IF_ERROR(co_await AwaitSettledIndexes(stage, kRecoveryLimit));
  for (const IndexDefinition& index : indexes) {
    for (const RangeQuery& query : SomeLookups(index)) {
      CO_RETURN_IF_ERROR(
          co_await Insist(client, stage.AnyMachine(), Call(RangeCall{When::Latest(), query})));
    }
    CO_RETURN_IF_ERROR(
        co_await Insist(client, stage.AnyMachine(), Call(AdminCall{DropIndex{index.name}})));
  }
  co_return co_await AwaitSettledIndexes(stage, kRecoveryLimit);
}

// The reserve is no garbage, but it must shrink to the size that it has for so little data.
Task<Status> AwaitSmallReserve(Stage& stage) {
  uint64_t least_share = 0;
  for (const NodeOptions& node : stage.plan.nodes) {
    least_share = std::max<uint64_t>(least_share, node.tuning.reserve_bytes);
  }
  for (const Instant deadline = Now() + kRecoveryLimit;; co_await Sleep(250ms)) {
    const uint64_t reserve = stage.store().TotalBytes("reserve/");
    const uint64_t rest = stage.store().TotalBytes("") - reserve;
    const Extent extent = Extent::Of(stage.Leader().view()->checkpoint->manifest().tree);
    if (reserve <= 2 * least_share + 4 * (rest + extent.manifest)) co_return kOk;
    if (Now() > deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "the reserve keeps {} bytes for {} stored",
                          reserve, rest);
    }
  }
}

}  // namespace

Task<Status> Recover(Stage& stage, Client& client) {
  CO_RETURN_IF_ERROR(
      co_await InsistEverywhere(stage, client, [&] { return CommitCall{&client.Prepare({})}; }));
  CO_RETURN_IF_ERROR(co_await LetHistoryGo(stage, client));
  CO_RETURN_IF_ERROR(co_await AwaitCollection(stage));
  co_await OutlastUnknownWrites(stage);
  CO_RETURN_IF_ERROR(co_await ReadMarkers(stage, client));
  CO_RETURN_IF_ERROR(co_await AwaitReaping(stage, client));
  CO_RETURN_IF_ERROR(co_await AwaitIndexes(stage, client));
  CO_RETURN_IF_ERROR(co_await AwaitSpace(stage));
  CO_RETURN_IF_ERROR(co_await AwaitSmallReserve(stage));
  const AdminCall outlast_digests{Configure{{{"retention", 1h}}}};
  CO_RETURN_IF_ERROR(co_await Insist(client, stage.AnyMachine(), Call(outlast_digests)));
  // A new process has no cache, so it shows that collection spared all that is needed.
  Machine& restarted = stage.AnyMachine();
  restarted.Kill();
  restarted.Start();
  co_return co_await InsistEverywhere(stage, client, [] { return HashCall{When::Latest()}; });
}

}  // namespace varve::sim
