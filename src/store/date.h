// The store's clock as a second opinion on this machine's (F7).
#pragma once

#include <algorithm>

#include "base/executor.h"
#include "store/store.h"

namespace varve {

// A date that the store's clock had reached when it gave this one.
inline Timestamp Unrounded(const Store& store, Timestamp date) {
  return store.may_round_dates_up() ? date - 1s : date;
}

// The date that the store last gave, carried on to now. This machine's, if it has given none.
inline Timestamp DateOf(const Store& store) {
  const std::optional<Timestamp> date = store.date();
  return date ? Unrounded(store, *date) : Executor::Current().WallTime();
}

// The date by the store's clock. If that agrees with this machine's, as far as its coarseness and a
// delay can show, it is the machine's. But it is never one that the store's rules out, or a clock
// that is a little wrong would have two votes.
inline Timestamp StoreDate(const Store& store) {
  const Timestamp own = Executor::Current().WallTime();
  const Timestamp date = DateOf(store);
  const Timestamp latest = date + (store.has_exact_date() ? 50ms : 1000ms);
  return std::chrono::abs(own - date) <= 1500ms ? std::clamp(own, date, latest) : date;
}

// A date that both clocks have reached. A cluster's clock can never be set back, so it is set by
// this.
inline Timestamp EarlierDate(const Store& store) {
  return std::min(Executor::Current().WallTime(), StoreDate(store));
}

// A date that neither clock has passed.
inline Timestamp LaterDate(const Store& store) {
  return std::max(Executor::Current().WallTime(), StoreDate(store));
}

}  // namespace varve
