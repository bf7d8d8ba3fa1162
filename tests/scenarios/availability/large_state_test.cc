// The cluster's state may be far larger than a record.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

TEST(LargeState, MakesNoBatchLate) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1s},
                       .node = {.tuning = {.record_bytes = 50, .records_in_flight = 1}}});
  const Timestamp ts = cluster.Put("k", "v");
  for (int pins = 0; pins < 100; ++pins) cluster.Pin(ts);
  SetStoreLatency(cluster, 50ms);
  cluster.RunFor(30s);
  for (TestNode& node : cluster.nodes()) {
    EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kPut, "k"))), "OK");
  }
}

}  // namespace
}  // namespace varve::sim
