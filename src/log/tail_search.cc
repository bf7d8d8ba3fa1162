#include "log/tail_search.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/deputation.h"

namespace varve {
namespace {

bool LeadsOn(const std::vector<SeatEntry>& entries, Slot after) {
  const auto skips = [](const SeatEntry& one, const SeatEntry& next) {
    return !next.BeginsSlotAfter(one.slot) &&
           (next.slot != one.slot || next.index != one.index + 1);
  };
  return entries.empty() || (entries.front().BeginsSlotAfter(after) &&
                             std::ranges::adjacent_find(entries, skips) == entries.end());
}

}  // namespace

void TailSearch::Hear(SeatTail tail) {
  if (tail.seats.empty() || !LeadsOn(tail.entries, after_)) return;
  store_is_behind_ |= tail.confirmed > after_ && !PLANTED_BUG("dropped_entries_unnoticed");
  live_ |= tail.live;
  one_is_whole_ |= !tail.damaged || PLANTED_BUG("damaged_seats_trusted");
  heard_.insert(tail.seats.begin(), tail.seats.end());
  if (tail.entries.size() > longest_.size() || PLANTED_BUG("last_tail_taken_for_longest")) {
    longest_ = std::move(tail.entries);
  }
}

bool TailSearch::complete() const {
  const bool all_disks = Unheard().empty() || PLANTED_BUG("one_disk_is_enough");
  return !store_is_behind_ && (live_ || (all_disks && one_is_whole_));
}

std::vector<Panel::Seat> TailSearch::Unheard() const {
  std::vector<Panel::Seat> seats = panel_.seats;
  std::erase_if(seats, [this](const Panel::Seat& seat) { return heard_.contains(seat.process); });
  return seats;
}

std::string TailSearch::WhatIsMissing() const {
  if (store_is_behind_) return "the store does not show records that the seats saw confirmed";
  if (Unheard().empty()) return "the --log-dir of every seat is damaged";
  return fmt::format("no node has answered with the --log-dir that {} had", NamesOf(Unheard()));
}

}  // namespace varve
