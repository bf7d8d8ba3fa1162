#include "flow/budget.h"

#include <cmath>
#include <limits>
#include <utility>

namespace varve {

std::string_view NameOf(Chore chore) {
  constexpr ByChore<std::string_view> kNames{{"merges", "purges", "drains"}};
  return kNames[chore];
}

// The logarithm keeps the rate nearly level while backlogs come and go, and keeps a vast backlog
// from crowding out a small one.
double Budget::Claim(Chore chore) const {
  if (backlog_[chore] == 0) return 0;
  const BudgetTuning& budget = tuning_.budget;
  return budget.claim_step * std::log2(2 + (static_cast<double>(backlog_[chore]) /
                                            static_cast<double>(budget.backlog_bytes)));
}

Allowance Budget::Allow(const Demand& demand) const {
  const auto generation = static_cast<double>(tuning_.generation_bytes);
  const bool load =
      demand.inflow_bytes_per_second > static_cast<double>(tuning_.hurry_bytes_per_second);
  // Each is 1 where trouble begins: writes are slowed, the next flush is near, or flushes wait.
  using Cause = std::pair<double, std::string_view>;
  const auto [urgency, trouble] =
      std::ranges::max({Cause{demand.needs_room, "room"}, Cause{demand.runs_share - 1, "runs"},
                        Cause{2 * (static_cast<double>(demand.ingest_bytes) - generation) /
                                  (static_cast<double>(tuning_.ingest_bytes) - generation),
                              "ingest"},
                        Cause{2 * demand.flush_intervals, "interval"}, Cause{load, "load"},
                        Cause{demand.awaited, "checkpoint"}, Cause{demand.building, "index"}},
                       {}, &Cause::first);
  if (urgency >= 1) return {std::numeric_limits<double>::infinity(), trouble, backlog_};

  // The flushes' claim always counts, so that the rate does not move as each begins and ends.
  double claims = 1;
  Cause largest{0, "flushes"};
  for (const Chore chore : kChores) {
    claims += Claim(chore);
    if (Claim(chore) > largest.first) largest = {Claim(chore), NameOf(chore)};
  }
  // The rate stays level for as long as it can, since its peak is what others feel.
  const double haste = 1 / (1 - std::pow(urgency, 4));
  const double flushes = std::max(static_cast<double>(tuning_.budget.least_bytes_per_second),
                                  tuning_.budget.inflow_multiple * demand.inflow_bytes_per_second);
  return {flushes * claims * haste, haste > 1 + largest.first ? trouble : largest.second, backlog_};
}

Chore Budget::Next() const {
  return std::ranges::max(
      kChores, {}, [this](Chore chore) { return std::pair(backlog_[chore] > 0, owed_[chore]); });
}

void Budget::Charge(Chore chore, Duration took) {
  double claims = 0;
  for (const Chore other : kChores) claims += Claim(other);
  owed_[chore] -= took;
  for (const Chore other : kChores) {
    owed_[other] += std::chrono::round<Duration>(took * Claim(other) / claims);
    if (backlog_[other] == 0) owed_[other] = {};
  }
}

}  // namespace varve
