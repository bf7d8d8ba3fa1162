#include "server/client_list.h"

#include "base/async.h"

namespace varve::resp {
namespace {

Task<Done> Take(std::weak_ptr<ClientList::Tour> tour, ClientList::Visitor visitor) {
  if (const auto alive = tour.lock()) (*alive)(visitor);
  co_return Done{};
}

}  // namespace

void ClientList::Add(std::weak_ptr<Tour> tour) {
  const std::scoped_lock lock(mutex_);
  tours_.emplace_back(&Executor::Current(), std::move(tour));
}

ClientList::Tours ClientList::tours() const {
  const std::scoped_lock lock(mutex_);
  return tours_;
}

Task<> ClientList::ForEach(Visitor visitor) const {
  for (const auto& [executor, tour] : tours()) {
    co_await RunOn(*executor, std::bind_front(Take, tour, visitor));
  }
}

}  // namespace varve::resp
