// Whole nodes that share their caches.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr size_t kNodes = 8;
constexpr size_t kRecords = 600;

// A log of many records after a checkpoint, and every node dead.
class ColdStart : public testing::Test {
 protected:
  ColdStart() {
    cluster_.Cycle();
    for (size_t i = 0; i < kRecords; ++i) cluster_.Put(fmt::format("k{}", i), "v");
    last_leader_ = &cluster_.leader();
    for (TestNode& node : cluster_.nodes()) node.Kill();
  }

  void StartAllBut(const TestNode* absent) {
    for (TestNode& node : cluster_.nodes()) {
      if (&node != absent) node.Start();
    }
    cluster_.Put("after", "v");
    cluster_.CatchUp();
    cluster_.ExpectMatchesOracle();
  }

  TestCluster cluster_{{.nodes = kNodes, .node = {.disk_bytes = kGiB}}};
  TestNode* last_leader_ = nullptr;
};

TEST_F(ColdStart, NodesShareTheRecordsThatTheyReplay) {
  const SimStore::Trap gets(cluster_.store(),
                            {.op = StoreOp::kGet, .prefix = "log/", .with_looks = false},
                            Fate::kNormal);
  StartAllBut(nullptr);
  EXPECT_LT(gets.caught().size(), kNodes * kRecords / 2);
}

TEST_F(ColdStart, GoesOnWithoutTheNodeWhereTheyMeet) { StartAllBut(last_leader_); }

TEST_F(ColdStart, RecordsThatAPeerGotDamagedComeFromTheStore) {
  const SimStore::Trap garbled(cluster_.store(), {StoreOp::kGet, "log/", last_leader_->name(), 100},
                               Fate::kGarble);
  StartAllBut(nullptr);
  EXPECT_GT(cluster_.times_reached("tailer.record_was_shared"), 0);
}

TEST(SharedCache, StoreServesEachNewTableAtMostOnce) {
  TestCluster cluster({.nodes = kNodes, .node = {.disk_bytes = kGiB, .disk_unit_bytes = kMiB}});
  cluster.RunFor(1s);  // For the roster to reach every node.
  const SimStore::Trap gets(cluster.store(), {StoreOp::kGet, "tables/"}, Fate::kNormal);
  for (int round = 0; round < 10; ++round) {
    cluster.Put(fmt::format("k{}", round), "v");
    cluster.Cycle();
    cluster.ExpectMatchesOracle();
  }
  const std::vector<std::string>& names = gets.caught();
  EXPECT_FALSE(names.empty());
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), names.size());
}

// A read fetches in several rounds, and has no time to wait for a stalled home in each.
TEST(SharedCache, AHomeWhoseStoreHangsFailsNoOtherNodesRead) {
  TestCluster cluster({.node = {.disk_bytes = kGiB}});
  std::vector<std::string> keys;
  for (int i = 0; i < 500; ++i) cluster.Put(keys.emplace_back(Shipment(i)), Large('v'));
  TestNode& reader = cluster.follower(0);
  const SimStore::Trap hung(cluster.store(), {.process = cluster.follower(1).name()}, Fate::kHold);
  const auto get_all = [&](Session& session) { return session.Get(When::Latest(), keys); };
  EXPECT_EQ(Outcome(reader.Connect().Call(get_all).get()), "OK");
}

}  // namespace
}  // namespace varve::sim
