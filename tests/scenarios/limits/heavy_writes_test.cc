// Writers that offer more than the store can take.
#include <gtest/gtest.h>

#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

TEST(HeavyWriter, IsSlowedAndNeverRefusedWhileAFlushOutlastsItsDeadline) {
  constexpr Tuning kTight{.generation_bytes = 1 * kMiB, .ingest_bytes = 4 * kMiB};
  TestCluster cluster({.node = {.tuning = kTight}});
  SimStore::Trap slow_tables(cluster.store(), {StoreOp::kCreate, "tables/"}, Fate::kHold);
  TestClient client = cluster.follower().Connect();
  int written = 0;
  const auto write = [&] {
    return Outcome(
        client.Submit(Write(OpKind::kPut, fmt::format("k{}", written++), std::string(3000, 'v'))));
  };

  const Timestamp began = cluster.leader().Now();
  while (cluster.leader().Now() < began + 3 * kRequestTimeout) ASSERT_EQ(write(), "OK");
  EXPECT_GT(cluster.times_reached("sequencer.throttled"), 0);
  EXPECT_EQ(cluster.times_reached("sequencer.ingest_full"), 0);

  slow_tables.Release();
  cluster.Cycle();
  const auto throttled = cluster.times_reached("sequencer.throttled");
  for (int i = 0; i < 50; ++i) ASSERT_EQ(write(), "OK");
  EXPECT_EQ(cluster.times_reached("sequencer.throttled"), throttled);
  cluster.ExpectMatchesOracle();
}

// Otherwise each refusal would bring a cut, and each cut would fill ingest and bring more refusals.
TEST(HeavyWriter, CutsNoGenerationEarlyThatHasNoRows) {
  constexpr Tuning kTiny{.generation_bytes = 2 * kKiB, .ingest_bytes = 4 * kKiB};
  TestCluster cluster({.nodes = 1, .node = {.tuning = kTiny}});
  TestNode& node = cluster.leader();
  cluster.Cycle();
  ASSERT_GE(node.view()->ingest_bytes(), kTiny.generation_bytes);
  const CheckpointId before = node.view()->checkpoint->id();
  ASSERT_EQ(Outcome(node.Submit(Write(OpKind::kUpdate, "absent", "v"))), "CONFLICT");
  cluster.RunFor(1s);
  EXPECT_EQ(node.view()->checkpoint->id(), before);
}

}  // namespace
}  // namespace varve::sim
