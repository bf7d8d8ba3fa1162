// A durable panel on a store that works, but takes records more slowly than they fill.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(DurableBacklog, AHandoverDoesNotWaitBehindRecordsThatHavePiledUp) {
  TestOptions options{.node = {.has_seat_log = true, .trust_clock = false}};
  options.settings.deputies = 2;
  options.settings.durability = Durability::kDeputies;
  options.node.tuning.record_bytes = 500;
  options.node.tuning.records_in_flight = 2;
  TestCluster cluster(options);
  cluster.store().conditions().least_latency = 50ms;
  cluster.store().conditions().most_latency = 50ms;
  TestNode& leader = cluster.leader();
  cluster.WaitUntil([&] { return leader.view()->panel && leader.view()->panel->durable; }, "seats");
  for (int i = 0; i < 500; ++i) leader.Put(Shipment(i), std::string(300, 'v'));

  const WorldTime began = cluster.world().now();
  cluster.Promote(cluster.follower());
  EXPECT_LT(cluster.world().now() - began, 3s);
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
