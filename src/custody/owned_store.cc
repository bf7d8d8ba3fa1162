#include "custody/owned_store.h"

#include <atomic>
#include <mutex>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/envelope.h"
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "custody/record_chain.h"
#include "custody/rollback.h"
#include "store/absence.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr Duration kWarningInterval = 10s;
// A reading of the id that is older than this dates from before a pause or an outage.
constexpr Duration kStaleAfter = 3s;
// A request that is this late may have been sent again, to a store that has changed meanwhile.
constexpr Duration kSuspectDelay = 250ms;
constexpr Duration kLogCheckInterval = 100ms;
// How long a node that must stop waits for its creates to be taken back.
constexpr Duration kTakeBackPatience = 2s;

Task<Status> AllOf(std::vector<Future<Status>> checks) {
  for (const Future<Status>& check : checks) CO_RETURN_IF_ERROR(co_await check);
  co_return kOk;
}

}  // namespace

class OwnedStore::Claim {
 public:
  Claim(Store& store, std::string_view id_name, ClusterId id)
      : store_(store), id_name_(id_name), id_(id) {}

  void Note(LogPosition position) {
    const std::lock_guard lock(mutex_);
    noted_.newest = position;
  }

  void Suspect(LogPosition position) {
    const std::lock_guard lock(mutex_);
    noted_.suspect = position;
  }

  // What a check looks for.
  enum class Proof : uint8_t { kId, kIdAndLog };

  Task<Status> Check(Lane lane, Proof proof = Proof::kIdAndLog) {
    if (owner_ == Owner::kThis) CO_RETURN_IF_ERROR(co_await Examine(lane, proof));
    if (owner_ == Owner::kThis) co_return kOk;
    if (owner_ == Owner::kThisInThePast) {
      co_return Error{ErrorCode::kCorrupt,
                      "the store has lost records that this node saw confirmed, or was rolled "
                      "back. This process has stopped using it"};
    }
    co_return MakeError(
        ErrorCode::kCorrupt,
        "the store has been {}: its object `{}` {} {:016x}. This process has "
        "stopped using it",
        owner_ == Owner::kAnother ? "replaced" : "emptied or has lost its id", id_name_,
        owner_ == Owner::kAnother ? "no longer names" : "is gone, and named", id_.value);
  }

  bool lost() const { return owner_ != Owner::kThis; }
  FailedCreates& failed_creates() { return failed_creates_; }

  Task<> AwaitTakingBack() const {
    const Instant deadline = Now() + kTakeBackPatience;
    while (owner_ != Owner::kNobody && creates_ > 0 && Now() < deadline) co_await Sleep(10ms);
  }

  static Task<Status> Create(std::shared_ptr<Claim> self, std::string name, Bytes bytes, Lane lane,
                             Promise<Done> stored, bool once) {
    ++self->creates_;
    const absl::Cleanup ended = [&self] { --self->creates_; };
    const Instant began = Now();
    const Lane quick_lane = lane == Lane::kLog ? lane : Lane::kClient;
    // Some roots are named by number alone, and in another store would hide that store's own.
    // Anything else is only litter there, and so it need not wait.
    const bool root = name.starts_with(kRootPrefix);
    const bool wait = root || self->lost() || began >= self->read_at_.load() + kStaleAfter;
    if (wait) CO_RETURN_IF_ERROR(co_await self->Check(quick_lane));
    // A blob counts only once a later record points to it, and that record's create checks the log.
    const bool blob = name.starts_with(ObjectPrefix(ObjectKind::kBlob));
    const Proof proof = blob ? Proof::kId : Proof::kIdAndLog;
    const bool check_after = root || self->store_.may_misplace();
    const Instant sent_at = Now();
    const Instant check_due = sent_at + self->check_time_.load();
    const size_t size = bytes.size();
    TaskScope scope;
    std::vector<Future<Status>> looks;
    const Future<Status> creation =
        Start(scope, self->Send(name, std::move(bytes), lane, stored, once, scope, looks));
    Status owned = kOk;
    if (!wait && !check_after) owned = co_await self->Check(quick_lane, proof);
    // A reading that is late may have been made on time, and then held up with its answer.
    const Instant checked_at = std::min(Now(), check_due);
    const Status created = co_await creation;
    const Instant answered_at = Now();
    // A record is followed by the write of its mark.
    if (created.ok() && root && self->store_.may_misplace()) {
      looks.push_back(Start(scope, self->CheckDiskTakesWrites()));
    }
    if (owned.ok() && (check_after || answered_at >= checked_at + kSuspectDelay)) {
      owned = co_await self->Check(quick_lane, proof);
    }
    if (owned.ok()) self->failed_creates_.Note(name, size, sent_at, answered_at, created);
    if (owned.ok()) owned = co_await AllOf(std::move(looks));
    const Owner owner = self->owner_;
    // In a store that was rolled back, a record would lie beyond a gap, where no node could pass.
    if (created.ok() && (owner == Owner::kThisInThePast || (owner == Owner::kAnother && root))) {
      std::ignore = co_await self->store_.Delete({name});
    }
    CO_RETURN_IF_ERROR(owned);
    // A slow reading of the id may have outlasted the absence of a drive.
    if (created.ok() && self->store_.may_misplace() &&
        Elapsed(answered_at, Now()) > Elapsed(sent_at, answered_at) + kSuspectDelay) {
      co_return co_await self->CheckIsThere(std::move(name), quick_lane);
    }
    co_return created;
  }

  static Task<Status> Delete(std::shared_ptr<Claim> self, std::vector<std::string> names) {
    CO_RETURN_IF_ERROR(co_await self->Check(Lane::kClient));
    co_return co_await self->store_.Delete(std::move(names));
  }

 private:
  enum class Owner : uint8_t { kThis, kThisInThePast, kNobody, kAnother };

  struct Noted {
    LogPosition newest;
    // Found by the last check. If the newest was written after a rollback, this one still shows it.
    LogPosition found;
    Instant found_at = kLongAgo;
    std::optional<LogPosition> suspect;
  };

  // Sends a create. As soon as that is answered, whether or not the id has been read beside it, it
  // sets `stored` and starts the `looks` for earlier records.
  Task<Status> Send(std::string name, Bytes bytes, Lane lane, Promise<Done> stored, bool once,
                    TaskScope& scope, std::vector<Future<Status>>& looks) {
    const std::optional<LogPosition> record = ParseRecordName(name);
    const std::vector<LogPosition> earlier =
        record ? chain_.OnSend(*record) : std::vector<LogPosition>();
    const Status answer = co_await (once ? store_.CreateOnce(std::move(name), std::move(bytes))
                                         : store_.Create(std::move(name), std::move(bytes), lane));
    if (answer.ok()) stored.Set({});
    if (record && (answer.ok() || answer.Is(ErrorCode::kExists))) {
      chain_.OnStored(*record);
      looks = LookForEach(scope, earlier);
    }
    co_return answer;
  }

  Task<Status> CheckIsThere(std::string name, Lane lane) {
    const Result<Bytes> object = co_await store_.Get(name, {.lane = lane, .size = 1});
    if (object.ok()) co_return kOk;
    co_return MakeError(ErrorCode::kUnavailable, "{} was created, but cannot be read: {}", name,
                        object.error().message);
  }

  // MinIO's sync reports no failure. But a disk whose journal has failed takes no later write.
  Task<Status> CheckDiskTakesWrites() {
    const Result<Copies> written = co_await store_.Overwrite("probes/sync", Bytes("."));
    if (!written.Is(ErrorCode::kFull)) CO_RETURN_IF_ERROR(written);
    co_return kOk;
  }

  std::vector<Future<Status>> LookForEach(TaskScope& scope,
                                          const std::vector<LogPosition>& written) {
    std::vector<Future<Status>> looks;
    looks.reserve(written.size());
    for (const LogPosition position : written) looks.push_back(Start(scope, LookFor(position)));
    return looks;
  }

  // For a record that this process wrote. It may lie beyond a seal, and have been collected there.
  Task<Status> LookFor(LogPosition written) {
    CO_ASSIGN_OR_RETURN(const bool held, co_await store_.Exists(RecordName(written), Lane::kLog));
    if (held) co_return kOk;
    Roots roots(store_, id_);
    CO_ASSIGN_OR_RETURN(const Root root, co_await roots.Advance());
    if (written.slot <= root.cut_slot) co_return kOk;
    CO_RETURN_IF_ERROR(IsLostIfMissing(store_, written));
    // A store that was emptied or replaced lacks it too.
    CO_RETURN_IF_ERROR(co_await Check(Lane::kLog));
    owner_ = Owner::kThisInThePast;
    co_return co_await Check(Lane::kLog);
  }

  Task<Status> Examine(Lane lane, Proof proof) {
    const Instant asked_at = Now();
    TaskScope scope;
    const Future<Result<bool>> behind =
        proof == Proof::kId ? Future<Result<bool>>::Ready(false) : Start(scope, IsBehind());
    CO_RETURN_IF_ERROR(co_await ReadId(lane));
    if (lost()) co_return kOk;
    CO_ASSIGN_OR_RETURN(const bool rolled_back, co_await behind);
    if (rolled_back) owner_ = Owner::kThisInThePast;
    if (proof == Proof::kIdAndLog) read_at_ = asked_at;
    check_time_ = Elapsed(asked_at, Now());
    co_return kOk;
  }

  Task<Result<bool>> IsBehind() {
    const Instant asked_at = Now();
    const Noted noted = [this] {
      const std::lock_guard lock(mutex_);
      return noted_;
    }();
    if (noted.newest.slot == Slot{} || asked_at < noted.found_at + kLogCheckInterval)
      co_return false;
    TaskScope scope;
    std::vector<Future<Result<bool>>> checks;
    checks.push_back(Start(scope, HasLost(store_, id_, noted.newest)));
    if (noted.found.slot != Slot{} && noted.found != noted.newest) {
      checks.push_back(Start(scope, HasLost(store_, id_, noted.found)));
    }
    if (noted.suspect) checks.push_back(Start(scope, HasLost(store_, id_, *noted.suspect)));
    for (const auto& check : checks) {
      // A damaged root shows nothing either way.
      const Result<bool> lost = co_await check;
      if (lost.ok() ? *lost : lost.Is(ErrorCode::kUnavailable)) co_return lost;
    }
    const std::lock_guard lock(mutex_);
    if (noted_.suspect == noted.suspect) noted_.suspect.reset();
    if (asked_at > noted_.found_at)
      noted_ = {noted_.newest, noted.newest, asked_at, noted_.suspect};
    co_return false;
  }

  Task<Status> ReadId(Lane lane) {
    const Result<Bytes> object = co_await store_.Get(id_name_, {.lane = lane});
    if (object.Is(ErrorCode::kNotFound)) {
      if (AbsenceIn(store_) == Absence::kReported) {
        co_return MissingFrom(
            store_, fmt::format("the object `{}` is missing, so the store may have been emptied",
                                id_name_));
      }
      owner_ = Owner::kNobody;
      co_return kOk;
    }
    CO_RETURN_IF_ERROR(object);
    const Result<ClusterId> id = UnsealId(*object);
    // Damage shows nothing either way, and the next reading may be sound.
    if (!id.ok()) co_return Error{ErrorCode::kUnavailable, id.error().message};
    if (*id != id_) owner_ = Owner::kAnother;
    co_return kOk;
  }

  Result<ClusterId> UnsealId(const Bytes& object) const {
    if (id_name_ == kBackupIdName) return Unseal<ClusterId>({}, id_name_, object);
    ASSIGN_OR_RETURN(const Identity identity, UnsealIdentity(object));
    return identity.id;
  }

  Store& store_;
  const std::string id_name_;
  const ClusterId id_;
  std::atomic<Owner> owner_ = Owner::kThis;
  std::atomic<Instant> read_at_ = kLongAgo;
  std::atomic<Duration> check_time_{};
  std::atomic<int> creates_ = 0;  // Under way.
  std::mutex mutex_;
  Noted noted_;
  RecordChain chain_;
  FailedCreates failed_creates_;
};

OwnedStore::OwnedStore(Store& store, std::string_view id_name, ClusterId id)
    : store_(store), claim_(std::make_shared<Claim>(store, id_name, id)) {}

void OwnedStore::Note(LogPosition position) { claim_->Note(position); }

void OwnedStore::Suspect(LogPosition position) { claim_->Suspect(position); }

Task<Status> OwnedStore::Check() { return claim_->Check(Lane::kLog); }

const FailedCreates& OwnedStore::failed_creates() const { return claim_->failed_creates(); }

Task<Error> OwnedStore::AwaitLoss() {
  for (Instant warn_at = kLongAgo;; co_await Sleep(kWatchInterval)) {
    if (answers()) answers_until_ = Now() + kStaleAfter;
    const Status owned = co_await Check();
    answers_until_ = owned.ok() ? Instant::max() : kLongAgo;
    if (!owned.ok()) claim_->failed_creates().Forget();
    if (owned.Is(ErrorCode::kUnavailable) && !outage() && Now() >= warn_at) {
      warn_at = Now() + kWarningInterval;
      spdlog::warn("this node writes nothing to the store for now: {}", owned.error().message);
    }
    if (!owned.Is(ErrorCode::kCorrupt) || !claim_->lost()) continue;
    co_await claim_->AwaitTakingBack();
    co_return owned.error();
  }
}

Future<Status> OwnedStore::Create(std::string name, Bytes bytes, Lane lane) {
  return CreateInSteps(std::move(name), std::move(bytes), lane, {});
}

Future<Status> OwnedStore::CreateInSteps(std::string name, Bytes bytes, Lane lane,
                                         const Promise<Done>& stored) {
  return Start(Executor::Current().tasks(), Claim::Create(claim_, std::move(name), std::move(bytes),
                                                          lane, stored, /*once=*/false));
}

Future<Status> OwnedStore::CreateOnce(std::string name, Bytes bytes) {
  return Start(Executor::Current().tasks(), Claim::Create(claim_, std::move(name), std::move(bytes),
                                                          Lane::kLog, {}, /*once=*/true));
}

Future<Status> OwnedStore::Delete(std::vector<std::string> names) {
  return Start(Executor::Current().tasks(), Claim::Delete(claim_, std::move(names)));
}

}  // namespace varve
