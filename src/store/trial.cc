#include <algorithm>

#include "base/async.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/drives.h"
#include "store/open_store.h"

namespace varve {
namespace {

constexpr Duration kPatience = 2s;

// MinIO with two pools lets several racers win more than half of these races. At only 36%, it
// would pass all 32 less than once in a million trials. Races that run side by side are caught more
// often than lone ones, and a heat's creates all fit in the log's lane at once.
constexpr int kRacers = 4;
constexpr int kRacesInHeat = 8;

constexpr int kRetrials = 3;
constexpr Duration kRetrialPause = 3s;
constexpr int kHeatsToClear = 16;

Error Unsafe(std::string_view fault) {
  return MakeError(ErrorCode::kInvalid,
                   "the store {}, so two leaders could overwrite each other's commits: use a store "
                   "that lets only one create of a name succeed",
                   fault);
}

bool FaultsMayPass(const Store& store, const TrialOptions& trial) {
  return trial.passed_before && AbsenceIn(store) == Absence::kReported;
}

ErrorCode CodeForMiss(const Store& store, const TrialOptions& trial) {
  return FaultsMayPass(store, trial) ? ErrorCode::kNotFound : ErrorCode::kInvalid;
}

// Makes up a name, and adds it to those that the trial must delete.
std::string NewName(std::vector<std::string>& names) {
  return names.emplace_back(fmt::format("{}{:016x}", kProbePrefix, Executor::Current().Random()));
}

// Waits for them all, so that none is still under way when the names are deleted. A finding that
// the store is unsafe outranks any other failure.
Task<Status> Worst(std::vector<Future<Status>> outcomes) {
  Status worst = kOk;
  for (const Future<Status>& outcome : outcomes) {
    const Status status = co_await outcome;
    if (worst.ok() || (status.Is(ErrorCode::kInvalid) && !worst.Is(ErrorCode::kInvalid)))
      worst = status;
  }
  co_return worst;
}

Task<Status> CheckSecondCreateIsRefused(Store& store, std::string name) {
  const Bytes first = Bytes::Copy("first");
  CO_RETURN_IF_ERROR(co_await CreateExactly(store, name, first, Lane::kBulk, kPatience));
  const Status second =
      co_await CreateExactly(store, name, Bytes::Copy("second"), Lane::kBulk, kPatience);
  if (!second.ok() && !second.Is(ErrorCode::kExists)) co_return second;
  // It is read as a latch is, which fails if the store could give old bytes.
  CO_ASSIGN_OR_RETURN(const Bytes kept,
                      co_await store.Get(name, {.lane = Lane::kBulk, .changes = true}));
  if (!second.ok() && kept == first) co_return kOk;
  co_return Unsafe("ignores create-if-absent (If-None-Match: *)");
}

// The first look would plant "missing" in any cache on the way to the store.
Task<Status> CheckLooks(Store& store, TrialOptions trial, std::string name) {
  const Lane lane = trial.lane;
  CO_ASSIGN_OR_RETURN(const bool before, co_await store.Exists(name, lane));
  CO_RETURN_IF_ERROR(co_await CreateExactly(store, name, Bytes::Copy("first"), lane, kPatience));
  CO_ASSIGN_OR_RETURN(const bool after, co_await store.Exists(name, lane));
  if (!before && after) co_return kOk;
  co_return MakeError(before ? ErrorCode::kInvalid : CodeForMiss(store, trial),
                      "the store says that an object {}, so a leader could not tell whether it has "
                      "been replaced: remove any cache in front of the store, or use another store",
                      before ? "exists before it is made" : "is missing after it has been made");
}

Task<Status> Enter(Store& store, Lane lane, std::string name, int racer, int& winners) {
  const Bytes bytes(fmt::to_string(racer));
  Status created = co_await store.Create(name, bytes, lane);
  // S3 answers 409 to a racer for as long as the race is undecided.
  if (created.Is(ErrorCode::kUnavailable)) {
    created = co_await CreateExactly(store, name, bytes, lane, kPatience);
  }
  if (created.ok()) ++winners;
  co_return created.Is(ErrorCode::kExists) ? kOk : created;
}

Task<Status> Race(Store& store, Lane lane, std::string name) {
  int winners = 0;
  TaskScope scope;
  std::vector<Future<Status>> racers;
  racers.reserve(kRacers);
  for (int racer = 0; racer < kRacers; ++racer) {
    racers.push_back(Start(scope, Enter(store, lane, name, racer, winners)));
  }
  const Status finished = co_await Worst(std::move(racers));
  if (winners <= 1) co_return finished;
  co_return Unsafe("let racing creates of one name both succeed, as MinIO does with several pools");
}

Task<Status> RunHeats(Store& store, TrialOptions trial, std::vector<std::string>& names) {
  for (int heat = 0; heat < trial.heats; ++heat) {
    TaskScope scope;
    std::vector<Future<Status>> races;
    while (races.size() < kRacesInHeat) {
      races.push_back(Start(scope, Race(store, trial.lane, NewName(names))));
    }
    CO_RETURN_IF_ERROR(co_await Worst(std::move(races)));
  }
  co_return kOk;
}

// How many of `names` a listing shows.
Task<Result<size_t>> CountListed(Store& store, const std::vector<std::string>& names) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kProbePrefix), "", Lane::kBulk));
  co_return std::ranges::count_if(names, [&](const std::string& name) {
    return std::ranges::binary_search(objects, name, {}, &ObjectInfo::name);
  });
}

Task<Status> CheckAllAreListed(Store& store, TrialOptions trial,
                               const std::vector<std::string>& names) {
  CO_ASSIGN_OR_RETURN(const size_t listed, co_await CountListed(store, names));
  if (listed == names.size()) co_return kOk;
  co_return MakeError(CodeForMiss(store, trial),
                      "the store lists only {} of {} objects that it has just made, so lost "
                      "records would go unnoticed: check the prefix, or use another store",
                      listed, names.size());
}

// A slow copy of a create may land after the delete, so only a delete that removes nothing fails.
Task<Status> CheckDeleted(Store& store, const std::vector<std::string>& names) {
  CO_ASSIGN_OR_RETURN(const size_t listed, co_await CountListed(store, names));
  if (listed < names.size()) co_return kOk;
  co_return Error{ErrorCode::kInvalid,
                  "the store still lists objects that it says it has deleted, so it would only "
                  "grow: check the prefix for unusual characters, or use another store"};
}

Task<Status> TryOnce(Store& store, TrialOptions trial) {
  std::vector<std::string> names;
  TaskScope scope;
  std::vector<Future<Status>> checks;
  checks.push_back(Start(scope, CheckSecondCreateIsRefused(store, NewName(names))));
  checks.push_back(Start(scope, RunHeats(store, trial, names)));
  checks.push_back(Start(scope, CheckLooks(store, trial, NewName(names))));
  Status verdict = co_await Worst(std::move(checks));
  const bool lists = trial.lists && verdict.ok();
  if (lists) verdict = co_await CheckAllAreListed(store, trial, names);
  const Status deleted = co_await store.Delete(names);
  CO_RETURN_IF_ERROR(verdict);
  CO_RETURN_IF_ERROR(deleted);
  co_return lists ? co_await CheckDeleted(store, names) : kOk;
}

// MinIO misjudges creates for a moment when its view of its drives changes. A store that always may
// is told from that by many more races than it first failed.
Task<Status> Retry(Store& store, TrialOptions trial, Error fault) {
  trial.heats = kHeatsToClear;
  for (int retrial = 0; retrial < kRetrials; ++retrial) {
    co_await Sleep(kRetrialPause);
    const Status tried = co_await TryOnce(store, trial);
    if (!tried.Is(ErrorCode::kInvalid)) co_return tried;
  }
  co_return fault;
}

}  // namespace

Task<Status> TryOutStore(Store& store, TrialOptions trial) {
  Status verdict = co_await TryOnce(store, trial);
  if (verdict.Is(ErrorCode::kInvalid) && FaultsMayPass(store, trial)) {
    verdict = co_await Retry(store, trial, verdict.error());
  } else if (verdict.Is(ErrorCode::kInvalid)) {
    DriveWatch drives(store);
    co_return UnlessDrivesExplain(verdict.error(), co_await drives.AwaitFreshReport());
  }
  if (!verdict.Is(ErrorCode::kInvalid)) CO_RETURN_IF_ERROR(co_await store.CheckServer());
  co_return verdict;
}

}  // namespace varve
