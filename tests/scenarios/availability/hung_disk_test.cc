// A cache disk that stops answering.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// With no memory cache, so that every read of a checkpoint reaches the disk.
class HungDisk : public testing::Test {
 protected:
  static constexpr int kKeys = 20;

  HungDisk() {
    cluster_.RunFor(2s);
    for (int i = 0; i < kKeys; ++i) cluster_.Put(Shipment(i), "loaded");
    cluster_.Cycle();
  }

  Duration ReadAll(TestNode& node) {
    const Instant began = node.process().Now();
    for (int i = 0; i < kKeys; ++i) EXPECT_EQ(node.Get(Shipment(i)), "loaded");
    return Elapsed(began, node.process().Now());
  }

  TestCluster cluster_{{.node = {.cache_bytes = 0, .disk_bytes = kGiB}}};
};

TEST_F(HungDisk, OnTheLeaderStopsNoCompaction) {
  TestNode& leader = cluster_.leader();
  leader.disk().Stall();
  for (size_t round = 0; round < 4 * StorageTuning().runs; ++round) {
    cluster_.Put("a", "v");
    cluster_.Put("z", "v");
    cluster_.Cycle();
  }
  EXPECT_EQ(EpochOf(leader), 1);
  cluster_.ExpectMatchesOracle();
}

TEST_F(HungDisk, DelaysOnlyTheFirstReadAndIsUsedAgainWhenItAnswers) {
  TestNode& node = cluster_.follower();
  node.disk().Stall();
  EXPECT_LT(ReadAll(node), 1s);
  const uint64_t reads = node.disk().reads();
  cluster_.RunFor(1min);
  EXPECT_LT(ReadAll(node), 500ms);
  EXPECT_EQ(node.disk().reads(), reads) << "nothing more may queue for the disk";

  node.disk().Resume();
  cluster_.RunFor(6s);
  const SimStore::Trap gets(cluster_.store(), {StoreOp::kGet, "tables/"}, Fate::kNormal);
  ReadAll(node);
  EXPECT_GE(node.disk().reads(), reads + kKeys);
  EXPECT_THAT(gets.caught(), testing::IsEmpty());
}

TEST_F(HungDisk, ThatAnswersEverythingLateDelaysFewReads) {
  TestNode& node = cluster_.follower();
  Duration reading{};
  for (int round = 0; round < 8; ++round) {
    node.disk().Stall();
    reading += ReadAll(node);
    node.disk().Resume();
  }
  EXPECT_LT(reading, 2s);
}

TEST_F(HungDisk, IsGivenNoUnitsUntilItHasWrittenTheLast) {
  TestNode& node = cluster_.follower();
  const auto add_table = [&] {
    const uint64_t before = node.disk().bytes();
    cluster_.Put("k", "v");
    cluster_.Cycle();
    return node.disk().bytes() > before;
  };
  node.disk().Stall();
  EXPECT_TRUE(add_table());
  cluster_.RunFor(6s);
  EXPECT_FALSE(add_table());
  node.disk().Resume();
  cluster_.RunFor(6s);
  EXPECT_TRUE(add_table());
}

}  // namespace
}  // namespace varve::sim
