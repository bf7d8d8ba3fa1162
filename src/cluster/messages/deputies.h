// What is said on a link to PeerService::kDeputy. Each request gets one answer. All but those to
// HoldEntries come in order.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/optional_fields.h"
#include "layers/panel.h"
#include "log/seat_entry.h"

namespace varve {

// The first request from a leader, who sends no other until it has the answer.
struct Enlist {
  OptionalFields optional_fields;
};

struct AskToVouch {
  PanelId panel;
  OptionalFields optional_fields;
};

// The only request from a candidate. Yes means that this panel will never vouch again (D3).
struct DismissPanel {
  Panel panel;
  OptionalFields optional_fields;
  // A durable panel's tail is wanted beyond this slot, less so many entries.
  Slot tail_after;
  uint64_t entries_known = 0;
};

// From a follower that cannot read the store's date itself.
struct AskForDate {
  OptionalFields optional_fields;
};

// From the leader of a durable panel. Yes means what OwnSeat::Hold does.
struct HoldEntries {
  uint64_t number = 0;  // For the answer.
  PanelId panel;
  Slot confirmed;
  std::vector<SeatEntry> entries;
  OptionalFields optional_fields;
};

using ToDeputy = std::variant<Enlist, AskToVouch, DismissPanel, AskForDate, HoldEntries>;

struct DeputyAnswer {
  bool yes = false;
  ProcessId process = 0;
  OptionalFields optional_fields;
  // How long the process has served, by its own clock, with the freezes that it knows of (D5).
  Duration age{};
  // In place of a yes to DismissPanel: it has a member's disk, or an image of that (D4).
  bool probably = false;
  // For AskForDate: the date of a request that began after the question came, unless that failed.
  std::optional<Timestamp> store_date;
  // With `probably`: that member.
  std::vector<ProcessId> disks_of;
  // The number of the HoldEntries that this answers.
  std::optional<uint64_t> held;
  // It may be given a durable seat.
  bool keeps_log = false;
  // For a durable panel: a page of this node's tail, and how many entries that has in all.
  std::optional<SeatTail> tail;
  uint64_t tail_entries = 0;
};

}  // namespace varve
