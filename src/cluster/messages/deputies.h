// What is said on a link to PeerService::kDeputy. Each request gets one answer, in order.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/optional_fields.h"
#include "layers/panel.h"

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
};

// From a follower that cannot read the store's date itself.
struct AskForDate {
  OptionalFields optional_fields;
};

using ToDeputy = std::variant<Enlist, AskToVouch, DismissPanel, AskForDate>;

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
};

}  // namespace varve
