#include "layers/freshness.h"

#include <algorithm>
#include <utility>

namespace varve {

Timestamp Freshness::StoreDateAt(Instant moment) const {
  // Counting back, it allows for a monotonic clock that is 5% fast.
  const Duration since = Elapsed(complete_at, moment);
  return store_date + std::max(since, since - since / 20);
}

bool Freshness::Predates(Instant moment) const {
  return proved_at <= moment || (promise.until > proved_at && promise.since <= moment);
}

bool Freshness::Credit(const Proof& proof) {
  using enum Proof::Source;
  bool changed = false;
  const auto raise = [&](Instant& moment) {
    changed |= std::exchange(moment, std::max(moment, proof.moment)) < proof.moment;
  };
  if (proof.source == kLeader) raise(proved_at);
  if (proof.source != kReply && proof.moment > complete_at) {
    raise(complete_at);
    store_date = proof.store_date;
  }
  if (proof.source == kLeader || proof.source == kReply) raise(vouched_at);
  if (proof.source != kStore) raise(fresh_at);
  return changed;
}

void Freshness::ServeUntil(Instant until) { serving_until = std::max(serving_until, until); }

void Freshness::Resign() {
  promise = {};
  serving_until = kLongAgo;
}

void Freshness::Age(std::span<const Freeze> freezes) {
  Resign();
  for (Instant* moment : {&proved_at, &complete_at, &vouched_at, &fresh_at}) {
    Duration lost{};
    for (const Freeze& freeze : freezes) lost += *moment <= freeze.noticed_at ? freeze.lost : 0s;
    *moment = std::max(*moment - lost, kLongAgo);
  }
}

}  // namespace varve
