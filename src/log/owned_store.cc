#include "log/owned_store.h"

#include <atomic>

#include "base/async.h"
#include "base/envelope.h"
#include "log/identity.h"
#include "log/roots.h"

namespace varve {
namespace {

constexpr Duration kWatchInterval = 1s;
// A reading of the id that is older than this dates from before a pause or an outage.
constexpr Duration kStaleAfter = 3s;

}  // namespace

class OwnedStore::Claim {
 public:
  Claim(Store& store, std::string_view id_name, ClusterId id)
      : store_(store), id_name_(id_name), id_(id) {}

  Task<Status> Check(Lane lane) {
    if (owner_ == Owner::kThis) CO_RETURN_IF_ERROR(co_await ReadId(lane));
    if (owner_ == Owner::kThis) co_return kOk;
    co_return MakeError(
        ErrorCode::kCorrupt,
        "the store has been {}: its object `{}` {} {:016x}. This process has "
        "stopped using it",
        owner_ == Owner::kAnother ? "replaced" : "emptied or has lost its id", id_name_,
        owner_ == Owner::kAnother ? "no longer names" : "is gone, and named", id_.value);
  }

  bool lost() const { return owner_ != Owner::kThis; }

  static Task<Status> Create(std::shared_ptr<Claim> self, std::string name, Bytes bytes,
                             Lane lane) {
    const Instant began = Now();
    const Lane quick_lane = lane == Lane::kLog ? lane : Lane::kClient;
    // Some roots are named by number alone, and in another store would hide that store's own.
    // Anything else is only litter there, and so it need not wait.
    const bool root = name.starts_with(kRootPrefix);
    const bool wait = root || self->lost() || began >= self->read_at_.load() + kStaleAfter;
    if (wait) CO_RETURN_IF_ERROR(co_await self->Check(quick_lane));
    const Future<Status> creation = self->store_.Create(name, std::move(bytes), lane);
    Status owned = kOk;
    if (!wait) owned = co_await self->Check(quick_lane);
    const Status created = co_await creation;
    if (owned.ok() && (root || Now() >= began + kStaleAfter)) {
      owned = co_await self->Check(quick_lane);
    }
    if (created.ok() && self->owner_ == Owner::kAnother && root) {
      std::ignore = co_await self->store_.Delete({std::move(name)});
    }
    co_return owned.ok() ? created : owned;
  }

  static Task<Status> Delete(std::shared_ptr<Claim> self, std::vector<std::string> names) {
    CO_RETURN_IF_ERROR(co_await self->Check(Lane::kClient));
    co_return co_await self->store_.Delete(std::move(names));
  }

 private:
  enum class Owner : uint8_t { kThis, kNobody, kAnother };

  Task<Status> ReadId(Lane lane) {
    const Instant asked_at = Now();
    const Result<Bytes> object = co_await store_.Get(id_name_, {.lane = lane});
    if (object.Is(ErrorCode::kNotFound)) {
      owner_ = Owner::kNobody;
      co_return kOk;
    }
    CO_RETURN_IF_ERROR(object);
    const Result<ClusterId> id = UnsealId(*object);
    // Damage shows nothing either way, and the next reading may be sound.
    if (!id.ok()) co_return Error{ErrorCode::kUnavailable, id.error().message};
    if (*id != id_) owner_ = Owner::kAnother;
    read_at_ = asked_at;
    co_return kOk;
  }

  Result<ClusterId> UnsealId(const Bytes& object) const {
    if (id_name_ == kBackupIdName) return Unseal<ClusterId>({}, id_name_, object);
    ASSIGN_OR_RETURN(const Identity identity, Unseal<Identity>({}, id_name_, object));
    return identity.id;
  }

  Store& store_;
  const std::string id_name_;
  const ClusterId id_;
  std::atomic<Owner> owner_ = Owner::kThis;
  std::atomic<Instant> read_at_ = kLongAgo;
};

OwnedStore::OwnedStore(Store& store, std::string_view id_name, ClusterId id)
    : store_(store), claim_(std::make_shared<Claim>(store, id_name, id)) {}

Task<Status> OwnedStore::Check() { return claim_->Check(Lane::kLog); }

Task<Error> OwnedStore::AwaitLoss() {
  for (;; co_await Sleep(kWatchInterval)) {
    if (answers()) answers_until_ = Now() + kStaleAfter;
    const Status owned = co_await Check();
    answers_until_ = owned.ok() ? Instant::max() : kLongAgo;
    if (owned.Is(ErrorCode::kCorrupt) && claim_->lost()) co_return owned.error();
  }
}

Future<Status> OwnedStore::Create(std::string name, Bytes bytes, Lane lane) {
  return Start(Executor::Current().tasks(),
               Claim::Create(claim_, std::move(name), std::move(bytes), lane));
}

Future<Status> OwnedStore::Delete(std::vector<std::string> names) {
  return Start(Executor::Current().tasks(), Claim::Delete(claim_, std::move(names)));
}

}  // namespace varve
