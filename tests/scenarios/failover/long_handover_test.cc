// The batch that ends an epoch may take longer to write than a lease lasts (F2).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(LongHandover, KeepsTheLeaseUntilItsLastRecord) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = 500ms},
                       .node = {.tuning = {.record_bytes = 50, .records_in_flight = 1}}});
  TestNode& leader = cluster.leader();
  TestNode& heir = cluster.follower();
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = 30ms;
  cluster.RunFor(1s);

  // While one record is held, the write and the handover join the next batch, of 60 records.
  SimStore::Trap held(cluster.store(), Creates("log/", leader, 1), Fate::kHold);
  WaitUntilCaught(cluster, held);
  auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", Large('x', 3000)));
  cluster.RunFor(5ms);
  auto handover = leader.SubmitAsync(HandOver{heir.name()});
  cluster.RunFor(5ms);
  held.Release();

  EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(Outcome(handover.get()), "OK");
  // The verdict goes out a moment before its leader steps down.
  cluster.WaitUntil([&] { return !leader.view()->leading; }, "the epoch's end");
  EXPECT_EQ(cluster.leader().name(), heir.name());
}

}  // namespace
}  // namespace varve::sim
