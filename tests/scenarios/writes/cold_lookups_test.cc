// Conditional writes whose keys no node has in its cache.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

Task<> NoteHeld(const ReadBudget& budget, size_t& held) {
  held = budget.held();
  co_return;
}

TEST(ColdLookups, AreChargedAndWaitForRoom) {
  TestCluster cluster({.nodes = 1});
  for (int row = 0; row < 100; ++row) cluster.Put(Shipment(row), "v");
  cluster.Cycle();
  TestNode& cold = cluster.AddNode();
  cluster.CatchUp();
  SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/", cold.name()}, Fate::kHold);
  TestClient client = cold.Connect();
  std::vector<Pending<Result<Receipt>>> answers;
  answers.reserve(4000);
  for (int row = 0; row < 4000; ++row) {
    answers.push_back(client.SubmitAsync(Write(OpKind::kUpdate, Shipment(row % 100), "v")));
  }
  WaitUntilCaught(cluster, slow);
  cluster.RunFor(100ms);
  size_t held = SIZE_MAX;
  cold.Serve([&held](Gateway& /*gateway*/, ReadBudget& budget) { return NoteHeld(budget, held); });
  cluster.WaitUntil([&] { return held != SIZE_MAX; }, "the budget");
  EXPECT_GT(held, ReadBudget::kMostAheadBytes / 2);
  EXPECT_LT(held, ReadBudget::kMostAheadBytes * 5 / 4);

  slow.Release();
  for (auto& answer : answers) ASSERT_EQ(Outcome(answer.get()), "OK");
  EXPECT_EQ(cluster.times_reached("admission.looked_again"), 0);
}

TEST(ColdLookups, AreLimitedAtTheLeader) {
  TestCluster cluster({.nodes = 1});
  for (int row = 0; row < 100; ++row) cluster.Put(Shipment(row), "v");
  cluster.Cycle();
  RestartAll(cluster);
  TestNode& leader = cluster.leader();
  SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/"}, Fate::kHold);
  // Each is charged half a MiB, so there is room for 128.
  Commit commit;
  for (int row = 0; row < 64; ++row) commit.ops.push_back({OpKind::kUpdate, Shipment(row)});
  std::deque<TestClient> clients;
  std::deque<Pending<Result<Receipt>>> answers;
  for (int i = 0; i < 140; ++i) {
    answers.push_back(clients.emplace_back(cluster, leader).SubmitAsync(commit));
  }
  cluster.RunFor(1500ms);
  slow.Release();
  std::map<std::string, int> outcomes;
  for (auto& answer : answers) ++outcomes[Outcome(answer.get())];
  EXPECT_EQ(outcomes, (std::map<std::string, int>{{"OK", 128}, {"OVERLOADED", 12}}));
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
