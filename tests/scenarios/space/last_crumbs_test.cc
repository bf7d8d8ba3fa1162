// Elections in a store whose only room is the crumbs of its reserve.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(LastCrumbs, AreEnoughForAnElectionWithLatches) {
  TestCluster cluster({.nodes = 1, .like_minio = true});
  SimStore& store = cluster.store();
  TestNode& node = cluster.leader();
  cluster.RunFor(3min);  // Until the log is long enough to have crumbs.
  cluster.Cycle(2);
  for (const std::string& name : store.Names("reserve/")) {
    if (store.Read(name)->size() > 1) store.Remove(name);
  }
  // Another program takes all the room that the leader gives up.
  store.SetCapacity(0);
  for (size_t left = 0; left != store.Names("reserve/").size();) {
    left = store.Names("reserve/").size();
    const SimStore::Trap no_campaign(store, {StoreOp::kCreate, "epochs/"}, Fate::kFail);
    cluster.RunFor(2s);
  }
  node.Kill();
  store.SetCapacity(store.UsedBytes());
  node.Start();
  cluster.WaitUntil([&] { return node.serving() && node.view()->leading; }, "a leader", 30s);
  for (int second = 0; second < 60; ++second) {
    cluster.RunFor(1s);
    ASSERT_EQ(node.Get("k"), kAbsent) << second;
  }
}

}  // namespace
}  // namespace varve::sim
