// Requests that need more of a distant store's answers, one after another, than they have time for.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

TEST(OutOfTime, OpenBugFailsALargeValueOnASlowMinio) {
  TestCluster cluster({.node = {.watches_store = true}, .like_minio = true});
  SetStoreLatency(cluster, 900ms);
  cluster.RunFor(1min);
  TestNode& node = cluster.leader();
  const std::string outcome = Outcome(node.Submit(Write(OpKind::kPut, "k", Large('x'))));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "UNKNOWN");
}

TEST(OutOfTime, OpenBugFailsAReadAtANodeThatIsWarming) {
  TestCluster cluster({.node = {.trust_clock = false}});
  const Timestamp ts = cluster.Put("k", Large('x'));
  cluster.Cycle();
  TestNode& node = cluster.follower();
  SetStoreLatency(cluster, 950ms);
  cluster.RunFor(40s);
  node.Restart();
  ASSERT_FALSE(node.view()->checkpoint->indexed());
  const std::string found = node.Get("k", ts).substr(0, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, Large('x', 20)), "UNAVAILABLE");
  cluster.RunFor(1min);
  EXPECT_TRUE(node.Get("k", ts) == Large('x'));
}

TEST(OutOfTime, OpenBugFailsAReadOfVeryManyUncachedKeys) {
  TestCluster cluster({.nodes = 1, .node = {.cache_bytes = 1}});
  std::vector<std::string> keys(8000);
  Commit rows;
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i] = std::to_string(i * 7919 % keys.size());
    rows.ops.push_back({OpKind::kPut, keys[i], Bytes(keys[i])});
  }
  ASSERT_TRUE(cluster.leader().Submit(rows).ok());
  cluster.Cycle();
  SetStoreLatency(cluster, 30ms);
  TestClient client = cluster.leader().Connect();
  const auto get_all = [&](Session& session) { return session.Get(When::Latest(), keys); };
  const std::string outcome = Outcome(client.Call(get_all).get());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "UNAVAILABLE");
  keys.resize(1000);
  EXPECT_EQ(Outcome(client.Call(get_all).get()), "OK");
}

TEST(OutOfTime, OpenBugFailsTheFirstPinnedReadAfterItsTableWasCollected) {
  TestCluster cluster({.node = {.cache_bytes = 1}});
  const Timestamp pinned = cluster.Put("k", "pinned");
  cluster.Pin(pinned);
  cluster.Cycle();
  const std::string table = cluster.store().Names("tables/").front();
  TestNode& node = cluster.follower();
  node.Isolate();
  node.Freeze();
  for (int i = 0; cluster.store().Read(table); ++i) {
    ASSERT_LT(i, 100) << "compaction replaces the table";
    cluster.Put("k", "newer");
    CollectWithoutStragglers(cluster);
  }
  SetStoreLatency(cluster, 700ms);
  auto read = node.GetAsync("k", pinned);
  node.Thaw();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read.get(), "pinned"), "UNAVAILABLE");
  cluster.RunFor(30s);
  EXPECT_EQ(node.Get("k", pinned), "pinned");
}

}  // namespace
}  // namespace varve::sim
