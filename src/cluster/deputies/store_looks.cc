#include "cluster/deputies/store_looks.h"

namespace varve {

StoreLooks::Question StoreLooks::Ask() {
  ++asked_;
  return {asked_, waiting_[asked_].future()};
}

void StoreLooks::LookFor(int64_t number) {
  wanted_ = std::max(wanted_, number);
  if (room_ > 0) Executor::Current().tasks().Spawn(KeepLooking(shared_from_this()));
}

void StoreLooks::Answer(int64_t number, const Status& open) {
  while (!waiting_.empty() && waiting_.begin()->first <= number) {
    waiting_.extract(waiting_.begin()).mapped().Set(open);
  }
}

Task<> StoreLooks::KeepLooking(std::shared_ptr<StoreLooks> self) {
  --self->room_;
  while (self->covered_ < self->wanted_) {
    const int64_t number = self->covered_ = self->asked_;
    const Status open = co_await self->look_();
    self->Answer(number, open);
  }
  ++self->room_;
}

}  // namespace varve
