// Writes that a node has started, and whose client then gives up.
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

Task<Result<Receipt>> SubmitAndGiveUp(Session& session, std::string value, Duration patience) {
  Future<Result<Receipt>> verdict = session.Submit(Write(OpKind::kPut, "stock", std::move(value)));
  co_await Sleep(patience);
  session.Abandon();
  co_return co_await verdict;
}

// As when a connection is reset.
Task<> SubmitAndGo(Gateway& gateway, ReadBudget& budget) {
  Session session(gateway, budget, [] {});
  std::ignore = session.Submit(Write(OpKind::kPut, "stock", "abandoned"));
  co_await Sleep(200ms);
}

TEST(AbandonedWrite, IsNotSentToTheNextLeader) {
  TestCluster cluster;
  cluster.Put("stock", "kept");
  TestNode& follower = cluster.follower();
  cluster.leader().Freeze();
  follower.Serve(SubmitAndGo);
  follower.Put("other", "write");
  cluster.RunFor(kRequestTimeout);
  EXPECT_EQ(follower.Get("stock"), "kept");
}

Task<Result<Receipt>> SubmitAfterClose(Session& session, std::string value) {
  session.AbandonIfLeaderIsLost();
  co_return co_await session.Submit(Write(OpKind::kPut, "stock", std::move(value)));
}

TEST(AbandonedWrite, IsAssumedAfterACloseOnlyIfTheLeaderChanges) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  TestClient client = follower.Connect();
  const auto put = [&client](const char* value) {
    return Outcome(
        client.Call([value](Session& session) { return SubmitAfterClose(session, value); }).get());
  };
  EXPECT_EQ(put("served"), "OK");
  cluster.leader().Freeze();
  EXPECT_EQ(put("abandoned"), "LAGGING");
  EXPECT_EQ(follower.Get("stock"), "served");
}

TEST(AbandonedWrite, IsNotAssumedWhenANodeReachesItsFirstLeader) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  SimStore::Trap slow(cluster.store(), {StoreOp::kCreate, "log/"}, Fate::kHold);
  node.Restart();
  TestClient client = node.Connect();
  auto answer = client.Call([](Session& session) { return SubmitAfterClose(session, "served"); });
  cluster.RunFor(100ms);
  ASSERT_FALSE(answer.ready());
  slow.Release();
  EXPECT_EQ(Outcome(answer.get()), "OK");
}

TEST(AbandonedWrite, IsRefusedIfItWasWaitingForItsUpload) {
  TestCluster cluster;
  cluster.Put("stock", "kept");
  TestNode& follower = cluster.follower();
  SimStore::Trap slow(cluster.store(), {StoreOp::kCreate, "blobs/"}, Fate::kHold);
  TestClient client = follower.Connect();
  auto answer = client.Call(
      [](Session& session) { return SubmitAndGiveUp(session, std::string(kMiB, 'a'), 100ms); });
  cluster.RunFor(500ms);
  cluster.Put("stock", "newer");
  slow.Release();
  EXPECT_EQ(Outcome(answer.get()), "LAGGING");
  EXPECT_EQ(follower.Get("stock").substr(0, 5), "newer");
}

TEST(AbandonedWrite, KeepsItsVerdictIfTheLeaderHadIt) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  SimStore::Trap slow(cluster.store(), {StoreOp::kCreate, "log/"}, Fate::kHold);
  TestClient client = follower.Connect();
  auto answer =
      client.Call([](Session& session) { return SubmitAndGiveUp(session, "abandoned", 100ms); });
  cluster.RunFor(400ms);
  slow.Release();
  EXPECT_EQ(Outcome(answer.get()), "OK");
  EXPECT_EQ(follower.Get("stock"), "abandoned");
}

}  // namespace
}  // namespace varve::sim
