#include "cluster/leading/gate.h"

#include "store/date.h"

namespace varve {

Task<Status> Gate::Look() {
  if (!deputies_.sitting()) co_return co_await LookInStore();
  const auto vouch = [self = shared_from_this()] { return self->deputies_.Look(); };
  Executor& proofs = *shared_.environment.proofs;
  if (&Executor::Current() == &proofs) co_return co_await vouch();
  co_return co_await RunOn(proofs, vouch);
}

Task<Status> Gate::LookInStore(Future<Done> marked) {
  const Storage& storage = shared_.environment.storage;
  return LookAtGate(*storage.store, storage.cluster, id_, std::move(marked));
}

Timestamp Gate::ProofDate() const {
  Freezes& freezes = shared_.freezes;
  freezes.CheckHostClock();
  if (freezes.counted() && freezes.long_noticed_at() > freezes_logged_.load()) return {};
  return DateOf(*shared_.environment.storage.store);
}

}  // namespace varve
