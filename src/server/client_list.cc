#include "server/client_list.h"

#include <map>

#include "base/async.h"

namespace varve::resp {
namespace {

constexpr size_t kUsualLineBytes = 128;

// A line is held in the map, in the whole text and in the reply.
constexpr size_t Cost(size_t line_bytes) { return ReadBudget::kRowBytes + 3 * line_bytes; }

struct Lines {
  std::map<int64_t, std::string> by_id;  // Those that had room.
  size_t cost = 0;                       // Of all.
};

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

Task<Result<std::string>> ClientList::Gather(Describer describe, size_t expected,
                                             ReadBudget::Reservation& room) const {
  for (size_t allowed = expected * Cost(kUsualLineBytes);;) {
    CO_RETURN_IF_ERROR(room.Charge(allowed));
    const auto lines = std::make_shared<Lines>();
    co_await ForEach([describe, lines, allowed](const Client& client) {
      auto line = describe(client);
      if (line.second.empty()) return false;
      lines->cost += Cost(line.second.size());
      if (lines->cost <= allowed) lines->by_id.insert(std::move(line));
      return false;
    });
    if (lines->cost <= allowed) {
      std::string text;
      for (const auto& [id, line] : lines->by_id) text += line;
      co_return text;
    }
    room.Refund(std::exchange(allowed, lines->cost + lines->cost / 8));
  }
}

}  // namespace varve::resp
