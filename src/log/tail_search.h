#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/seat_entry.h"

namespace varve {

// Decides, from what nodes say, when the whole tail of a durable panel is known: from one seat's
// own process (H6), or from every seat's disk (H7). It does no I/O.
class TailSearch {
 public:
  // `after` is the last record in the store, which names the panel.
  TailSearch(Panel panel, Slot after)
      : panel_(std::move(panel)), after_(after), synced_(panel_.synced.value_or(0)) {}

  void Hear(SeatTail tail);

  // Whether longest() holds every batch that the panel has confirmed, or ever will.
  bool complete() const;
  // Whether that rests on the disks alone, which may be images.
  bool by_disks() const { return complete() && !IsCurrent(live_reach_); }
  // Put together from all the answers, as far as they leave no gap.
  const std::vector<SeatEntry>& longest() const { return longest_; }
  // For an operator, while it is not complete.
  std::string WhatIsMissing() const;

 private:
  std::vector<Panel::Seat> Unheard() const;
  // False if there is no such seat, or it lacks an entry that every seat is known to have synced.
  bool IsCurrent(std::optional<uint64_t> reach) const;

  Panel panel_;
  Slot after_;
  std::set<ProcessId> heard_;
  // The last entry that a record, or any entry, says that every seat had synced.
  uint64_t synced_;
  // The furthest that an answer with no gap goes: of a seat's own process, and of any node.
  std::optional<uint64_t> live_reach_;
  std::optional<uint64_t> whole_reach_;
  // A seat knows of a confirmed record that the store has not shown.
  bool store_is_behind_ = false;
  std::vector<SeatEntry> longest_;
  std::map<uint64_t, SeatEntry> beyond_gap_;  // By number.
};

}  // namespace varve
