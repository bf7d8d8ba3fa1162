// Values that compaction cannot read when it comes to move them.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr size_t kValueBytes = 64 * kKiB;

class UnreadValue : public testing::Test {
 protected:
  // Leaves one live value, the first, in a blob of ten.
  UnreadValue() {
    Commit puts;
    Commit deletes;
    for (int i = 0; i < 10; ++i) {
      puts.ops.push_back({OpKind::kPut, fmt::format("k{}", i), Bytes::Copy(value_)});
      if (i > 0) deletes.ops.push_back({OpKind::kDelete, fmt::format("k{}", i)});
    }
    EXPECT_EQ(Outcome(cluster_.leader().Submit(puts)), "OK");
    EXPECT_EQ(Outcome(cluster_.leader().Submit(deletes)), "OK");
  }

  uint64_t tries() { return cluster_.times_reached("blob.unreadable_value_left"); }

  void ExpectMovedAfter(Fate fate) {
    SimStore::Trap reads(cluster_.store(), {StoreOp::kGet, "blobs/"}, fate);
    cluster_.WaitUntil([&] { return tries() > 0; }, "a value to be left", 2min);
    ExpectMovedOnRelease(reads);
  }

  void ExpectMovedOnRelease(SimStore::Trap& reads) {
    reads.Release();
    cluster_.RunFor(20s);
    EXPECT_LT(cluster_.store().TotalBytes("blobs/"), 2 * kValueBytes);
    EXPECT_TRUE(cluster_.follower().Get("k0") == value_);
  }

  const std::string value_ = std::string(kValueBytes, 'v');
  TestCluster cluster_{{.settings = {.retention = 1s, .checkpoint_interval = 500ms}}};
};

TEST_F(UnreadValue, IsWaitedForThroughAShortOutage) {
  SimStore::Trap outage(cluster_.store(), {StoreOp::kGet, "blobs/"}, Fate::kFail);
  cluster_.WaitUntil([&] { return !outage.caught().empty(); }, "draining");
  cluster_.RunFor(2s);
  ExpectMovedOnRelease(outage);
  EXPECT_EQ(tries(), 0);
}

TEST_F(UnreadValue, IsMovedAfterAGarbledRead) { ExpectMovedAfter(Fate::kGarble); }

TEST_F(UnreadValue, IsMovedAfterALongOutage) { ExpectMovedAfter(Fate::kFail); }

TEST_F(UnreadValue, IsTriedLessAndLessOftenAndThenByTheNextLeader) {
  const std::string blob = cluster_.store().Names("blobs/").front();
  cluster_.store().FlipBit(blob, 1000);
  cluster_.RunFor(3min);
  EXPECT_GT(tries(), 1);
  EXPECT_LT(tries(), 10);

  cluster_.store().FlipBit(blob, 1000);
  RestartAll(cluster_);
  cluster_.RunFor(20s);
  EXPECT_LT(cluster_.store().TotalBytes("blobs/"), 2 * kValueBytes);
}

}  // namespace
}  // namespace varve::sim
