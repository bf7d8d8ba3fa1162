#include "catalog/clone_hold.h"

#include "base/async.h"
#include "base/hooks.h"
#include "store/create.h"
#include "store/date.h"
#include "store/object_id.h"

namespace varve {
namespace {

// Each sweep lists that folder anyway.
constexpr std::string_view kHoldPrefix = "manifests/hold-";
constexpr Duration kRenewalInterval = kHoldLifetime / 6;

std::string HoldName(uint64_t nonce, uint64_t serial) {
  return fmt::format("{}{:016x}-{:016x}", kHoldPrefix, nonce, serial);
}

bool IsHoldName(std::string_view name) {
  return name == HoldName(HexField(name, kHoldPrefix.size()).value_or(0),
                          HexField(name, kHoldPrefix.size() + 17).value_or(0));
}

}  // namespace

std::string CloneHold::NameOf(int64_t serial) const { return HoldName(nonce_, serial); }

Task<Status> CloneHold::Take() {
  CO_RETURN_IF_ERROR(co_await WriteNext());
  renewal_.Spawn(Renew());
  co_return kOk;
}

Task<Status> CloneHold::WriteNext() {
  return CreateExactly(store_, NameOf(++last_), Bytes(std::string(".")), Lane::kLog,
                       kRenewalInterval);
}

// A listing may miss both a name that appears while it runs and one that goes. So each stays until
// two later ones have been written.
Task<> CloneHold::Renew() {
  for (;;) {
    co_await Sleep(kRenewalInterval);
    if (!(co_await WriteNext()).ok() || first_ + 2 > last_) continue;
    const std::vector<std::string> oldest(1, NameOf(first_));
    if ((co_await store_.Delete(oldest)).ok()) ++first_;
  }
}

Task<> CloneHold::Release() {
  renewal_.Cancel();
  std::vector<std::string> names;
  for (; first_ <= last_; ++first_) names.push_back(NameOf(first_));
  if (!names.empty()) std::ignore = co_await store_.Delete(std::move(names));
}

Task<Status> CheckNoCloneHolds(Store& store, std::span<const ObjectInfo> manifests) {
  std::vector<std::string> lapsed;
  bool held = false;
  for (const ObjectInfo& hold : manifests) {
    if (!IsHoldName(hold.name)) continue;
    // One from the future, as after a step of the store's clock, must not last until then.
    const Duration age = std::chrono::abs(DateOf(store) - hold.modified.value_or(Timestamp{}));
    if (age < kHoldLifetime || PLANTED_BUG("clone_hold_never_lapses")) {
      held = true;
    } else {
      lapsed.push_back(hold.name);
    }
  }
  if (!lapsed.empty()) std::ignore = co_await store.Delete(std::move(lapsed));
  if (!held || PLANTED_BUG("clone_hold_ignored")) co_return kOk;
  co_return MakeError(ErrorCode::kNotYet,
                      "a `varve clone` holds the store's objects until it ends, or for {} s after "
                      "it was killed",
                      kHoldLifetime / 1s);
}

}  // namespace varve
