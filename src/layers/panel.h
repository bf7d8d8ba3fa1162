#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "base/optional_fields.h"
#include "base/types.h"

namespace varve {

inline constexpr size_t kMostDeputies = 6;

// Drawn anew each time a node starts.
using ProcessId = uint64_t;

// A later panel has a greater one.
struct PanelId {
  int64_t epoch = 0;
  int64_t serial = 0;

  friend auto operator<=>(const PanelId&, const PanelId&) = default;
};

// A leader and its deputies. If they all vouch, that is as good as finding the gate open (D2).
struct Panel {
  // Only `process` identifies its holder. Names and addresses may be reused.
  struct Seat {
    ProcessId process = 0;
    std::string name;
    std::string peer_address;

    friend bool operator==(const Seat&, const Seat&) = default;
  };

  PanelId id;
  std::vector<Seat> seats;  // The leader's is the first.
  OptionalFields optional_fields;
  // The bound of D5. Unset if its leader ran 0.3.0, which had none.
  std::optional<Duration> lapses_after;
  // Set if its seats keep the log's tail, and may have acknowledged writes that the store lacks
  // (H2). It is never false, so that any other panel has the bytes that it had in format 3.
  std::optional<bool> durable;
  // In a record: every seat had synced the SeatEntry with this number when it was sent (H7).
  std::optional<uint64_t> synced;
};

inline bool IsSound(const Panel& panel) {
  return panel.seats.size() >= 2 && panel.seats.size() <= 1 + kMostDeputies;
}

}  // namespace varve
