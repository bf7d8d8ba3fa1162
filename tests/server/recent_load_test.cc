#include "server/recent_load.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

TEST(RecentLoad, CoversTheRequestsSinceTheMarkBeforeLast) {
  constexpr std::string_view kName = "get";
  const Instant start;
  const std::vector<std::string> lagging = {"LAGGING"};
  const std::vector<std::string> full = {"FULL"};
  RequestStats stats;
  RecentLoad load(stats, start);
  stats.AddCall(&kName, RequestKind::kLatestRead, 3s, lagging);
  load.Mark(start + 5s);
  for (int i = 0; i < 16; ++i) stats.AddCall(&kName, RequestKind::kScan, 100us, {});
  stats.AddCall(&kName, RequestKind::kWrite, 1ms, full);
  EXPECT_EQ(load.Summarize(start + 9s).reads.PercentileMs(0.99), 3000);

  load.Mark(start + 10s);
  const RecentLoad::Summary recent = load.Summarize(start + 13s);
  EXPECT_EQ(recent.PerSecond(recent.reads.count()), 2);
  EXPECT_EQ(recent.reads.PercentileMs(0.99), 0.1);
  EXPECT_EQ(recent.writes.count(), 1);
  EXPECT_THAT(recent.errors, testing::ElementsAre(testing::Pair("FULL", 1)));
}

}  // namespace
}  // namespace varve
