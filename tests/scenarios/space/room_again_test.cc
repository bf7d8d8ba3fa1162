// A store that was full has room again, so writes go on whatever else is slow.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class RoomAgain : public testing::Test {
 protected:
  RoomAgain() {
    cluster_.Put("k", "v");
    cluster_.RunFor(5s);
  }

  std::string Put() { return Outcome(cluster_.leader().Submit(Write(OpKind::kPut, "k", "v"))); }

  TestCluster cluster_{{.nodes = 1, .settings = {.retention = 1h, .checkpoint_interval = 1h}}};
  SimStore& store_ = cluster_.store();
  // Every flush hangs, from the one that the fill starts.
  SimStore::Trap uploads_{store_, {StoreOp::kCreate, "tables/"}, Fate::kHold};
};

TEST_F(RoomAgain, IsFoundWhileAJobHangs) {
  store_.SetCapacity(store_.UsedBytes());
  WaitUntilCaught(cluster_, uploads_);
  ASSERT_EQ(Put(), "FULL");
  store_.SetCapacity(kGiB);
  cluster_.RunFor(25s);
  EXPECT_EQ(Put(), "OK");
}

TEST_F(RoomAgain, IsFoundByANewLeaderThoughOneRequestFails) {
  store_.SetCapacity(store_.UsedBytes());
  WaitUntilCaught(cluster_, uploads_);
  ASSERT_EQ(Put(), "FULL");
  store_.SetCapacity(kGiB);
  const SimStore::Trap once(store_, {StoreOp::kCreate, "reserve/", "", 1}, Fate::kFail);
  RestartAll(cluster_);
  WaitUntilCaught(cluster_, once);
  cluster_.RunFor(2s);
  EXPECT_EQ(Put(), "OK");
}

}  // namespace
}  // namespace varve::sim
