#include "log/marks.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

// Enough unless writes are heavy, or the store is distant.
constexpr size_t kUsualMarks = 9;

}  // namespace

Marks::Marks(Store& store, ClusterId cluster, const std::vector<Latch>& first, size_t most,
             std::function<Task<Status>()> make_room)
    : store_(store),
      cluster_(cluster),
      most_(most),
      make_room_(std::move(make_room)),
      next_(first.front()),
      free_(first.begin() + 1, first.end()),
      stock_(first.size()),
      wanted_(std::min(most, kUsualMarks)) {
  tasks_.Spawn(KeepStocked());
}

Future<Marks::Pair> Marks::Take() {
  Future<Pair> pair = takers_.emplace_back().future();
  HandOut();
  // Before a record has to wait, since a new mark takes two requests.
  if (free_.empty() && stock_ >= wanted_ && wanted_ < most_) {
    wanted_ = std::min(2 * wanted_, most_);
    lacking_.Notify();
  }
  return pair;
}

void Marks::Return(Latch mark, Copies sent) {
  if (sent == Copies::kOne || PLANTED_BUG("resent_mark_reused")) {
    free_.push_back(mark);
    return HandOut();
  }
  spent_.push_back(LatchName(mark));
  --stock_;
  lacking_.Notify();
}

void Marks::HandOut() {
  for (; !takers_.empty() && !free_.empty(); free_.erase(free_.begin()), takers_.pop_front()) {
    takers_.front().Set({.own = std::exchange(next_, free_.front()), .next = free_.front()});
  }
}

Task<> Marks::KeepStocked() {
  for (;; co_await lacking_.Wait()) {
    for (Backoff backoff(2ms, 250ms); stock_ < wanted_;) {
      if (!spent_.empty()) std::ignore = store_.Delete(std::exchange(spent_, {}));
      std::vector<Latch> made;
      const Status all =
          co_await MakeLatches(store_, cluster_, next_.epoch, wanted_ - stock_, made);
      stock_ += made.size();
      free_.insert(free_.end(), made.begin(), made.end());
      HandOut();
      if (all.Is(ErrorCode::kFull)) wanted_ = std::min(wanted_, kUsualMarks);
      if (all.Is(ErrorCode::kFull) && stock_ < kLeastMarks) std::ignore = co_await make_room_();
      if (!all.ok()) co_await backoff.Wait();
    }
  }
}

}  // namespace varve
