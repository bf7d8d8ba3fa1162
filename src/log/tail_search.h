#pragma once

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
  TailSearch(Panel panel, Slot after) : panel_(std::move(panel)), after_(after) {}

  void Hear(SeatTail tail);

  // Whether longest() holds every batch that the panel has confirmed, or ever will.
  bool complete() const;
  // Whether that rests on the disks alone, which may be images.
  bool by_disks() const { return complete() && !live_; }
  const std::vector<SeatEntry>& longest() const { return longest_; }
  // For an operator, while it is not complete.
  std::string WhatIsMissing() const;

 private:
  std::vector<Panel::Seat> Unheard() const;

  Panel panel_;
  Slot after_;
  std::set<ProcessId> heard_;
  bool live_ = false;
  bool one_is_whole_ = false;
  // A seat knows of a confirmed record that the store has not shown.
  bool store_is_behind_ = false;
  std::vector<SeatEntry> longest_;
};

}  // namespace varve
