// A node whose checkpoint was collected while its pickup was slow (V6).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class StrandedNode : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.Put("old", "v");
    cluster_.Cycle();
    const std::string table = cluster_.store().Names("tables/").front();
    pickup_.emplace("pickup.loaded", node_.name());
    for (int i = 0; cluster_.store().Read(table); ++i) {
      ASSERT_LT(i, 100) << "compaction replaces the table";
      cluster_.Put("old/" + std::to_string(i), "v");
      cluster_.Put("a", "v");
      cluster_.Checkpoint();
      cluster_.RunFor(200ms);
    }
  }

  void PickUpAfter(Duration delay) {
    cluster_.RunFor(delay);
    pickup_.reset();
  }

  TestCluster cluster_{{.node = {.tuning = {.retire_patience = 10ms}, .cache_bytes = 1}}};
  TestNode& node_ = cluster_.follower();
  std::optional<Pause> pickup_;
};

TEST_F(StrandedNode, HoldsAReadForAsLongAsItHasTime) {
  auto read = node_.GetAsync("old");
  PickUpAfter(3s);
  EXPECT_EQ(read.get(), "v");
  EXPECT_GT(cluster_.times_reached("read.object_missing"), 0);
}

TEST_F(StrandedNode, ThatLeadsHoldsAConditionalWriteUntilItsPickup) {
  ASSERT_TRUE(cluster_.leader().StepDown(node_.name()).ok());
  auto insert = node_.SubmitAsync(Write(OpKind::kInsert, "old", "again"));
  PickUpAfter(1s);
  EXPECT_EQ(Outcome(insert.get()), "CONFLICT");
}

// Its first read finds its table gone, and is tried again after the pickup.
class PipelineOnAStrandedNode : public StrandedNode {
 protected:
  void ChangeBothAndPickUp() {
    cluster_.WaitUntil([&] { return cluster_.times_reached("read.object_missing") > 0; }, "a miss");
    ASSERT_TRUE(cluster_.leader()
                    .Submit(Commit{{{OpKind::kPut, "old", Bytes(std::string("second"))},
                                    {OpKind::kPut, "a", Bytes(std::string("second"))}}})
                    .ok());
    cluster_.RunFor(500ms);
    pickup_.reset();
  }

  TestClient client_ = node_.Connect();
};

TEST_F(PipelineOnAStrandedNode, NeverReadsEarlierThanTheReadBefore) {
  auto old = client_.GetAsync("old");
  auto hot = client_.GetAsync("a");
  ChangeBothAndPickUp();
  EXPECT_THAT((std::array{old.get(), hot.get()}), testing::Each("second"));
}

TEST_F(PipelineOnAStrandedNode, NamesTheMissingObjectThoughItFirstHadToCatchUp) {
  cluster_.Block(cluster_.leader(), node_);
  cluster_.RunFor(100ms);
  auto old = client_.GetAsync("old");
  cluster_.RunFor(2s);
  cluster_.Heal();
  EXPECT_EQ(old.get(), "UNAVAILABLE");
}

TEST_F(PipelineOnAStrandedNode, KeepsItsTimestampOnceAWriteHasOvertakenIt) {
  auto old = client_.GetAsync("old");
  ASSERT_EQ(Outcome(client_.Submit(Write(OpKind::kPut, "old", "mine"))), "OK");
  ChangeBothAndPickUp();
  EXPECT_EQ(old.get(), "v");
}

}  // namespace
}  // namespace varve::sim
