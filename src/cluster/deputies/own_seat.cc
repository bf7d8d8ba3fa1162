#include "cluster/deputies/own_seat.h"

#include <absl/cleanup/cleanup.h>

#include "base/hooks.h"

namespace varve {
namespace {

constexpr Duration kEntryInterval = 500ms;
// The store covers for a slow disk meanwhile, so this need not be short.
constexpr Duration kLongestSync = 1s;

}  // namespace

Task<Done> OwnSeat::Enter(Instant deadline) {
  if (node_.environment.seat_log == nullptr || !tasks_.empty()) co_return {};
  const Promise<Done> tried;
  tasks_.Spawn(StayEntered(tried));
  co_return co_await tried.future().OrAt(deadline, {});
}

Task<> OwnSeat::StayEntered(Promise<Done> tried) {
  for (;; co_await Sleep(kEntryInterval)) {
    entered_ = (co_await node_.environment.seat_log->Enter(node_.oath.process())).ok();
    tried.Set({});
  }
}

bool OwnSeat::is_fit() const {
  return entered_ && (syncing_since_.empty() || Now() < *syncing_since_.begin() + kLongestSync);
}

Task<bool> OwnSeat::Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries) {
  SeatLog* const log = node_.environment.seat_log;
  if (log == nullptr) co_return false;
  const auto syncing = syncing_since_.insert(Now());
  const absl::Cleanup done = [&] { syncing_since_.erase(syncing); };
  const Status synced = co_await log->Append(panel, confirmed, std::move(entries));
  if (!synced.ok()) entered_ = (co_await log->Enter(node_.oath.process())).ok();
  co_return synced.ok() && node_.oath.Vouches(panel);
}

}  // namespace varve
