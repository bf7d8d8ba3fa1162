// Roots that a store misses for a while, as MinIO does when its drives are away in turn (L14).
#include "catalog/anchors.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class HiddenRoots : public testing::Test {
 protected:
  HiddenRoots() {
    cluster_.Put("k", "old");
    cluster_.Cycle();
  }

  TestCluster cluster_{{.like_minio = true}};
  SimStore& store_ = cluster_.store();
};

TEST_F(HiddenRoots, ThatComeBackAboveALaterLeadersStopNoNodeFromStarting) {
  const std::string last_seen = store_.Names(kRootPrefix).back();
  cluster_.follower(1).Kill();
  {
    const SimStore::Trap unseen(store_, {StoreOp::kGet, "roots/", cluster_.follower().name()},
                                Fate::kFail);
    for (int i = 0; i < 20; ++i) cluster_.Checkpoint();
    cluster_.RunFor(1s);
  }
  cluster_.leader().Kill();
  std::map<std::string, Bytes> hidden;
  for (const std::string& name : store_.Names(kRootPrefix)) {
    if (name <= last_seen) continue;
    hidden[name] = *store_.Read(name);
    store_.Remove(name);
  }
  const std::string manifest = store_.Names(kManifestPrefix).back();
  cluster_.Put("k", "new");
  CollectWithoutStragglers(cluster_);
  WaitUntilCollected(cluster_, manifest);

  for (TestNode& node : cluster_.nodes()) node.Kill();
  ASSERT_LT(store_.Names(kRootPrefix).back(), hidden.rbegin()->first);
  for (const auto& [name, bytes] : hidden) {
    if (!store_.Read(name)) store_.Write(name, bytes);
  }
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k"), "new");
  cluster_.Cycle();
  EXPECT_GT(store_.Names(kRootPrefix).back(), hidden.rbegin()->first);
}

// A candidate cannot sync a full MinIO, and so may delete by a root that a power cut then takes.
TEST_F(HiddenRoots, ThatAreLostAfterTheirDeletesCostNoData) {
  const std::string last_kept = store_.Names(kRootPrefix).back();
  const std::string manifest = store_.Names(kManifestPrefix).back();
  cluster_.Put("k", "new");
  CollectWithoutStragglers(cluster_);
  WaitUntilCollected(cluster_, manifest);
  cluster_.CutPower();
  for (const std::string& name : store_.Names(kRootPrefix)) {
    if (name > last_kept) store_.Remove(name);
  }
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k"), "new");
}

TEST_F(HiddenRoots, ThatWereHalfWrittenHoldUpNoFailoverAndNoStart) {
  TestNode& old = cluster_.leader();
  const SimStore::Trap upload(store_, Creates("roots/", old), Fate::kHold);
  cluster_.Put("k", "new");
  auto cut = old.SubmitAsync(CutNow{});
  WaitUntilCaught(cluster_, upload);
  const SimStore::Trap reads(store_, {StoreOp::kGet, upload.caught().front()}, Fate::kFail);
  old.Kill();
  EXPECT_EQ(cluster_.leader().Get("k"), "new");
  old.Restart();
  EXPECT_EQ(old.Get("k"), "new");
}

TEST_F(HiddenRoots, LeaveNoAnchorsToPileUp) {
  cluster_.Cycle(10);
  cluster_.RunFor(5s);
  EXPECT_EQ(store_.Names(kAnchorPrefix).size(), 1);
}

}  // namespace
}  // namespace varve::sim
