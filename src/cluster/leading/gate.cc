#include "cluster/leading/gate.h"

#include "log/epochs.h"
#include "log/store_pace.h"
#include "store/date.h"

namespace varve {

Task<Status> Gate::Look() {
  if (!deputies_.sitting()) co_return co_await LookInStore();
  const auto vouch = [self = shared_from_this()] {
    return self->deputies_.VouchOr(std::bind_front(&Gate::LookInStore, self.get()));
  };
  Executor& proofs = *shared_.environment.proofs;
  if (&Executor::Current() == &proofs) co_return co_await vouch();
  co_return co_await RunOn(proofs, vouch);
}

Task<Status> Gate::LookInStore() {
  const Storage& storage = shared_.environment.storage;
  const Instant began = Now();
  // A rival takes over from a live leader only after a silence, so few looks need ask for its door.
  const Duration lease = shared_.views.Load()->state->settings.lease;
  const Duration least_silence = shared_.freezes.counted() ? lease : std::min(lease, kLeastSilence);
  if (began <= door_seen_at_.load() + least_silence / 2) {
    co_return co_await LookAtGate(*storage.store, storage.cluster, epoch_);
  }
  CO_RETURN_IF_ERROR(co_await LookAtGateAndDoor(*storage.store, storage.cluster, epoch_));
  door_seen_at_ = began;
  co_return kOk;
}

Timestamp Gate::ProofDate() const {
  Freezes& freezes = shared_.freezes;
  freezes.CheckHostClock();
  if (freezes.counted() && freezes.long_noticed_at() > freezes_logged_.load()) return {};
  return DateOf(*shared_.environment.storage.store);
}

}  // namespace varve
