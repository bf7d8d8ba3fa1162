#include "log/tail_search.h"

#include <algorithm>
#include <utility>

#include "base/hooks.h"
#include "log/deputation.h"

namespace varve {
namespace {

// `last` is null at the beginning of the tail.
bool Follows(const SeatEntry& next, const SeatEntry* last, Slot after) {
  if (last == nullptr) return next.BeginsSlotAfter(after);
  const bool in_slot = next.slot == last->slot && next.index == last->index + 1;
  return (in_slot || next.BeginsSlotAfter(last->slot)) &&
         (next.number == last->number + 1 || PLANTED_BUG("gap_in_seat_passed_over"));
}

bool IsWhole(const SeatTail& tail, Slot after) {
  const SeatEntry* last = nullptr;
  return !tail.unreadable && std::ranges::all_of(tail.entries, [&](const SeatEntry& entry) {
    return Follows(entry, std::exchange(last, &entry), after);
  });
}

}  // namespace

void TailSearch::Hear(SeatTail tail) {
  if (tail.seats.empty()) return;
  heard_.insert(tail.seats.begin(), tail.seats.end());
  store_is_behind_ |= tail.confirmed > after_ && !PLANTED_BUG("dropped_entries_unnoticed");
  if (IsWhole(tail, after_) || PLANTED_BUG("damaged_seats_trusted")) {
    whole_reach_ = std::max(whole_reach_.value_or(0), tail.reach);
    if (tail.live) live_reach_ = std::max(live_reach_.value_or(0), tail.reach);
  }
  if (PLANTED_BUG("last_tail_taken_for_longest")) longest_.clear();
  for (SeatEntry& entry : tail.entries) {
    synced_ = std::max(synced_, entry.synced);
    if (longest_.empty() || entry.number > longest_.back().number) {
      beyond_gap_.try_emplace(entry.number, std::move(entry));
    }
  }
  while (!beyond_gap_.empty() && Follows(beyond_gap_.begin()->second,
                                         longest_.empty() ? nullptr : &longest_.back(), after_)) {
    longest_.push_back(std::move(beyond_gap_.extract(beyond_gap_.begin()).mapped()));
  }
}

bool TailSearch::IsCurrent(std::optional<uint64_t> reach) const {
  return reach && (*reach >= synced_ || PLANTED_BUG("old_disk_unnoticed"));
}

// An entry beyond a gap may never have been confirmed. But only a disk that seems current says so,
// and one that has just lost its last writes seems current too.
bool TailSearch::complete() const {
  const bool all_disks = Unheard().empty() || PLANTED_BUG("one_disk_is_enough");
  const bool no_gap = beyond_gap_.empty() || PLANTED_BUG("entries_beyond_gap_ignored");
  return !store_is_behind_ &&
         (IsCurrent(live_reach_) || (all_disks && no_gap && IsCurrent(whole_reach_)));
}

std::vector<Panel::Seat> TailSearch::Unheard() const {
  std::vector<Panel::Seat> seats = panel_.seats;
  std::erase_if(seats, [this](const Panel::Seat& seat) { return heard_.contains(seat.process); });
  return seats;
}

std::string TailSearch::WhatIsMissing() const {
  if (store_is_behind_) return "the store does not show records that the seats saw confirmed";
  if (!Unheard().empty()) {
    return fmt::format("no node has answered with the --log-dir that {} had", NamesOf(Unheard()));
  }
  if (!IsCurrent(whole_reach_)) return "the --log-dir of every seat is damaged, or is an old copy";
  return "a damaged --log-dir shows writes that no seat has whole";
}

}  // namespace varve
