// The store's clock as a second opinion on this machine's (F7).
#pragma once

#include <algorithm>
#include <optional>

#include "base/executor.h"
#include "store/store.h"

namespace varve {

// As far as the whole seconds that S3 gives can show.
inline bool AgreesWithOwn(Timestamp date) {
  return std::chrono::abs(Executor::Current().WallTime() - date) <= 1500ms;
}

// The date by the store's clock. If that agrees with this machine's, it is the machine's. But it is
// never one that the store's rules out, or a clock that is a little wrong would have two votes.
inline std::optional<Timestamp> StoreDate(const Store& store) {
  const std::optional<Timestamp> date = store.date();
  if (!date || !AgreesWithOwn(*date)) return date;
  return std::clamp(Executor::Current().WallTime(), *date, *date + 1s);
}

// A date that both clocks have reached. A cluster's clock can never be set back, so it is set by
// this.
inline Timestamp EarlierDate(const Store& store) {
  return std::min(Executor::Current().WallTime(), StoreDate(store).value_or(Timestamp::Max()));
}

// A date that neither clock has passed.
inline Timestamp LaterDate(const Store& store) {
  return std::max(Executor::Current().WallTime(), StoreDate(store).value_or(Timestamp{}));
}

}  // namespace varve
