// A new leader on a store that is slow, and twice as slow for some requests as for others.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(UnevenStore, LetsANewLeaderServeFromItsFirstRecord) {
  constexpr int kRuns = 20;
  Duration lapsed{};
  for (uint64_t seed = 1; seed <= kRuns; ++seed) {
    TestCluster cluster({.node = {.trust_clock = false}, .seed = seed});
    cluster.store().conditions() = {.least_latency = 415ms, .most_latency = 830ms};
    cluster.RunFor(30s);
    TestNode& heir = cluster.follower();
    const int64_t epoch = EpochOf(cluster.leader());
    std::ignore = cluster.leader().SubmitAsync(HandOver{heir.name()});
    cluster.WaitUntil([&] { return heir.view()->leading && heir.view()->leader_has_written; },
                      "the heir's first record");
    for (int tick = 0; tick < 1500; ++tick, cluster.RunFor(10ms)) {
      if (heir.view()->freshness.serving_until <= heir.process().Now()) lapsed += 10ms;
    }
    EXPECT_EQ(EpochOf(heir), epoch + 1);
  }
  // Followers complain after a second with no reply, and a leader that is out of touch gives none.
  EXPECT_LT(lapsed / kRuns / 1ms, 500);
}

}  // namespace
}  // namespace varve::sim
