// Followers stage a large record before the leader confirms it (F14).
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

constexpr Duration kPatience = 400ms;

class Previewing : public testing::Test {
 protected:
  Previewing() { cluster_.Put("row0", "old"); }

  // Only a follower that has fresh reads asks for previews.
  void ReadAtFollowers() {
    for (TestNode* node : {&quick_, &slow_}) node->Get("row0");
    cluster_.RunFor(250ms);
  }

  Pending<Result<Receipt>> WriteLargeRecord(const std::string& value) {
    Commit commit;
    for (int row = 0; row < 100; ++row) {
      commit.ops.push_back(Write(OpKind::kPut, fmt::format("row{}", row), value).ops.front());
    }
    return leader_.SubmitAsync(std::move(commit));
  }

  uint64_t staged() { return cluster_.times_reached("replica.record_staged"); }

  TestCluster cluster_{
      {.node = {.tuning = {.previews = {.least_bytes = 1 * kKiB, .patience = kPatience}}}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& quick_ = cluster_.follower(0);
  TestNode& slow_ = cluster_.follower(1);
};

TEST_F(Previewing, NobodyShowsAStagedRecordBeforeTheLeader) {
  ReadAtFollowers();
  slow_.Freeze();
  auto write = WriteLargeRecord("the new value");
  cluster_.RunFor(kPatience / 2);
  ASSERT_EQ(staged(), 1);
  EXPECT_EQ(quick_.Get("row0"), "old");
  EXPECT_EQ(quick_.Scan(), Rows{"row0=old"});
  EXPECT_EQ(leader_.Get("row0"), "old");
  ASSERT_FALSE(write.ready());

  EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(quick_.Get("row99"), "the new value");
  slow_.Thaw();
  EXPECT_EQ(slow_.Get("row99"), "the new value");
}

TEST_F(Previewing, ARecordWhoseReleaseNeverComesIsTakenFromTheStore) {
  ReadAtFollowers();
  slow_.Freeze();
  std::ignore = WriteLargeRecord("the new value");
  cluster_.RunFor(kPatience / 2);
  ASSERT_EQ(staged(), 1);
  leader_.Kill();
  slow_.Thaw();
  cluster_.Put("row1", "from the next leader");
  for (TestNode* node : {&quick_, &slow_}) {
    EXPECT_EQ(node->Get("row0"), "the new value");
    EXPECT_EQ(node->Get("row1"), "from the next leader");
    EXPECT_EQ(node->Scan().size(), 100);
  }
}

TEST_F(Previewing, ASilentFollowerHoldsUpOnlyOneRecord) {
  ReadAtFollowers();
  slow_.Freeze();
  for (int i = 0; i < 3; ++i)
    EXPECT_EQ(Outcome(WriteLargeRecord("a value of some size").get()), "OK");
  EXPECT_EQ(staged(), 3);
  EXPECT_EQ(cluster_.times_reached("downstream.preview_outwaited"), 1);
}

TEST_F(Previewing, WritesDoNotWaitForFollowersThatHaveNoFreshReads) {
  cluster_.RunFor(5s);
  slow_.Freeze();
  EXPECT_EQ(Outcome(WriteLargeRecord("a value of some size").get()), "OK");
  EXPECT_EQ(staged(), 0);
  EXPECT_EQ(cluster_.times_reached("downstream.preview_outwaited"), 0);
}

}  // namespace
}  // namespace varve::sim
