#include "proposal/expiry.h"

#include <algorithm>

namespace varve {
namespace {

Timestamp Asked(const Expiry& expiry, Timestamp now, Timestamp current) {
  if (!expiry.names_a_time()) return expiry.kind == Expiry::Kind::kKeep ? current : Timestamp{};
  constexpr Duration kLongest = kLatestExpiry - Timestamp{};
  const Timestamp from = expiry.kind == Expiry::Kind::kAfter ? now : Timestamp{};
  return std::clamp(from + std::clamp(expiry.time, -kLongest, kLongest), Timestamp{1},
                    kLatestExpiry);
}

Timestamp OrLast(Timestamp expires_ts) {
  return expires_ts == Timestamp{} ? Timestamp::Max() : expires_ts;
}

}  // namespace

bool Expiry::Applies(Timestamp now, Timestamp current) const {
  const Timestamp asked = OrLast(Asked(*this, now, current));
  const int holding = (current == Timestamp{} ? kIfNone : kIfSet) |
                      (asked > OrLast(current) ? kIfLater : 0) |
                      (asked < OrLast(current) ? kIfSooner : 0);
  return (conditions & ~holding) == 0;
}

Timestamp Expiry::Resolve(Timestamp now, Timestamp current) const {
  return Applies(now, current) ? Asked(*this, now, current) : current;
}

}  // namespace varve
