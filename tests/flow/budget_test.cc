#include "flow/budget.h"

#include <cmath>

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr Tuning kTuning;

Allowance Allow(const Demand& demand, const Backlog& backlog = {}) {
  Budget budget(kTuning);
  budget.SetBacklog(backlog);
  return budget.Allow(demand);
}

double Rate(const Demand& demand, const Backlog& backlog = {}) {
  return Allow(demand, backlog).bytes_per_second;
}

// Runs steps of these lengths for an hour, and gives each chore's share of that.
ByChore<double> Shares(Budget& budget, const ByChore<Duration>& steps) {
  ByChore<double> shares;
  for (Duration left = 1h; left > 0s;) {
    const Chore chore = budget.Next();
    budget.Charge(chore, steps[chore]);
    shares[chore] += steps[chore] / 1.0h;
    left -= steps[chore];
  }
  return shares;
}

TEST(Budget, HasNoLimitOnceWritersCouldWaitAndSaysWhy) {
  for (const auto& [demand, reason] :
       {std::pair<Demand, std::string_view>{{.inflow_bytes_per_second = 65 * kMiB}, "load"},
        {{.ingest_bytes = 576 * kMiB}, "ingest"},
        {{.flush_intervals = 0.5}, "interval"},
        {{.runs_share = 2}, "runs"},
        {{.needs_room = true}, "room"},
        {{.awaited = true}, "checkpoint"}}) {
    EXPECT_TRUE(std::isinf(Rate(demand))) << reason;
    EXPECT_EQ(Allow(demand).reason, reason);
  }
}

TEST(Budget, NamesTheLargestClaimUntilWritersNeedMore) {
  EXPECT_EQ(Allow({}).reason, "flushes");
  EXPECT_EQ(Allow({}, {{{kMiB, 0, kGiB}}}).reason, "drains");
  EXPECT_EQ(Allow({}, {{{kMiB, kGiB, 0}}}).reason, "purges");
  EXPECT_EQ(Allow({.runs_share = 1.5}, {{{kMiB, 0, 0}}}).reason, "merges");
  EXPECT_EQ(Allow({.runs_share = 1.95}, {{{kMiB, 0, 0}}}).reason, "runs");
}

TEST(Budget, GrowsWithEachBacklogButFarMoreSlowly) {
  for (const Chore chore : kChores) {
    Backlog small;
    Backlog vast;
    small[chore] = 100 * kMiB;
    vast[chore] = 100 * kGiB;
    EXPECT_GT(Rate({}, small), Rate({}));
    EXPECT_GT(Rate({}, vast), 2 * Rate({}, small));
    EXPECT_LT(Rate({}, vast), 5 * Rate({}, small));
  }
}

TEST(Budget, FlushOfIncompressibleRowsEndsBeforeWritesAreSlowed) {
  for (const size_t inflow : {8 * kMiB, 20 * kMiB, 60 * kMiB}) {
    Demand demand{.inflow_bytes_per_second = static_cast<double>(inflow),
                  .ingest_bytes = 256 * kMiB};
    for (double left = 256 * kMiB; left > 0; demand.ingest_bytes += inflow / 100) {
      ASSERT_LT(Rate(demand), 4 * demand.inflow_bytes_per_second);
      left -= Rate(demand) / 100;
    }
  }
}

TEST(Budget, VastBacklogOfLongStepsStarvesNoOther) {
  Budget budget(kTuning);
  budget.SetBacklog({{{kMiB, kGiB, 1000 * kGiB}}});
  const ByChore<double> shares = Shares(budget, {{10ms, 5s, 60s}});
  EXPECT_GT(shares[Chore::kMerge], 0.05);
  EXPECT_GT(shares[Chore::kPurge], 2 * shares[Chore::kMerge]);
  EXPECT_GT(shares[Chore::kDrain], 2 * shares[Chore::kPurge]);
}

TEST(Budget, ChoreWithNothingToDoGetsNoTurnsAndSavesNoneUp) {
  Budget budget(kTuning);
  const ByChore<Duration> steps{{10s, 10s, 10s}};
  budget.SetBacklog({{{0, 0, kGiB}}});
  EXPECT_NEAR(Shares(budget, steps)[Chore::kDrain], 1, 0.001);
  budget.SetBacklog({{{0, kGiB, kGiB}}});
  EXPECT_NEAR(Shares(budget, steps)[Chore::kDrain], 0.5, 0.01);
}

}  // namespace
}  // namespace varve
