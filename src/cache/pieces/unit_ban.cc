#include "cache/pieces/unit_ban.h"

#include "base/async.h"
#include "base/turn_meter.h"

namespace varve {

void BanningUnits::Add(const Piece& unit, Bytes bytes) {
  const std::lock_guard lock(mutex_);
  if (!ban_ || !ban_(unit.kind, unit.object)) units_->Add(unit, std::move(bytes));
}

Task<> BanningUnits::Enforce(Ban ban) {
  {
    const std::lock_guard lock(mutex_);
    ban_ = ban;
  }
  // A disk that has just been opened may still be finding its units.
  co_await AwaitDisk();
  TurnMeter turn;
  for (const Piece& unit : units_->List()) {
    if (ban(unit.kind, unit.object)) units_->Discard(unit);
    if (turn.Spend(0)) co_await Yield();
  }
  co_await AwaitDisk();
}

// The wait for a disk that hangs is cut short, and it has no budget until it has caught up.
Task<> BanningUnits::AwaitDisk() {
  for (co_await units_->Written(); units_->budget() == 0; co_await units_->Written()) {
    co_await Sleep(1s);
  }
}

}  // namespace varve
