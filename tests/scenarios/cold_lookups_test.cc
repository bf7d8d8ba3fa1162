// Conditional writes whose keys no node has in its cache.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

Task<> NoteHeld(const ReadBudget& budget, size_t& held) {
  held = budget.held();
  co_return;
}

TEST(ColdLookups, OpenBugChargesThemToNoBudget) {
  TestCluster cluster({.nodes = 1});
  for (int row = 0; row < 100; ++row) cluster.Put(Shipment(row), "v");
  cluster.Cycle();
  TestNode& cold = cluster.AddNode();
  cluster.CatchUp();
  const SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/", cold.name()}, Fate::kHold);
  TestClient client = cold.Connect();
  for (int row = 0; row < 4000; ++row) {
    std::ignore = client.SubmitAsync(Write(OpKind::kUpdate, Shipment(row % 100), "v"));
  }
  WaitUntilCaught(cluster, slow);
  size_t held = SIZE_MAX;
  cold.Serve([&held](Gateway& /*gateway*/, ReadBudget& budget) { return NoteHeld(budget, held); });
  cluster.WaitUntil([&] { return held != SIZE_MAX; }, "the budget");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(held, 0), "held");
}

TEST(ColdLookups, DelayOnlyTheirOwnConnection) {
  TestCluster cluster;
  for (int i = 0; i < 100; ++i) ASSERT_EQ(Outcome(cluster.leader().Submit(Row(i))), "OK");
  cluster.Cycle();
  RestartAll(cluster);
  const SimStore::Trap stuck(cluster.store(), {StoreOp::kGet, "tables/"}, Fate::kHold);
  TestClient cold = cluster.follower().Connect();
  std::vector<Pending<Result<Receipt>>> answers;
  for (int round = 0; round < 100; ++round) {
    Commit update = Row(round);
    update.ops[0].kind = OpKind::kUpdate;
    answers.push_back(cold.SubmitAsync(update));
    for (int i = 0; i < 10; ++i) answers.push_back(cold.SubmitAsync(Row(i)));
    cluster.RunFor(100ms);

    const WorldTime began = cluster.world().now();
    ASSERT_EQ(Outcome(cluster.follower().Submit(Row(0))), "OK") << round;
    ASSERT_LT(cluster.world().now() - began, 100ms) << round;
  }
  EXPECT_GT(cluster.times_reached("admission.looked_again"), 0);
}

}  // namespace
}  // namespace varve::sim
