// MinIO may hold or fail every request for a record whose upload was cut short (L12).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class HalfWrittenRecord : public testing::TestWithParam<Fate> {
 protected:
  HalfWrittenRecord() { cluster_.Put("k", "old"); }

  TestCluster cluster_{{.node = {.trust_clock = false}, .like_minio = true}};
  SimStore& store_ = cluster_.store();
  TestNode& old_ = cluster_.leader();
  TestNode& follower_ = cluster_.follower();
};

TEST_P(HalfWrittenRecord, HoldsUpNoFailoverAndNoStart) {
  const SimStore::Trap upload(store_, Creates("log/", old_), Fate::kHold);
  WaitUntilCaught(cluster_, upload);
  const SimStore::Trap reads(store_, {StoreOp::kGet, upload.caught().front()}, GetParam());
  old_.Kill();
  EXPECT_EQ(Outcome(follower_.Submit(Write(OpKind::kPut, "k", "new"))), "OK");
  old_.Restart();
  for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k"), "new");
}

TEST_P(HalfWrittenRecord, BeyondTheEndHoldsUpNoSecondCandidate) {
  TestNode& second = cluster_.follower(1);
  const SimStore::Trap upload(store_, Creates("log/", old_), Fate::kHold);
  WaitUntilCaught(cluster_, upload);
  const LogPosition end = *ParseRecordName(upload.caught().front());
  const std::string beyond = RecordName({end.epoch, end.slot + 1});
  store_.Write(beyond, Bytes("half"));
  const SimStore::Trap reads(store_, {StoreOp::kGet, beyond}, GetParam());
  second.Kill();
  old_.Kill();
  Pause door("election.before_door", follower_.name());
  door.WaitUntilReached();
  follower_.Kill();
  second.Restart();
  EXPECT_EQ(cluster_.leader().Get("k"), "old");
}

TEST_P(HalfWrittenRecord, SeveralHoldUpNoNodeThatReadsAheadAfterTheFailover) {
  TestNode& late = cluster_.follower(1);
  late.Kill();
  // Or it would start from a later cut.
  const SimStore::Trap no_checkpoint(store_, {StoreOp::kCreate, "manifests/"}, Fate::kHold);
  for (int i = 0; i < 4; ++i) old_.Put("k", "old");
  const SimStore::Trap upload(store_, Creates("log/", old_), Fate::kHold);
  WaitUntilCaught(cluster_, upload);
  const LogPosition end = *ParseRecordName(upload.caught().front());
  std::deque<SimStore::Trap> reads;
  for (int64_t i = 0; i < 4; ++i) {
    reads.emplace_back(store_, StoreFilter{StoreOp::kGet, RecordName({end.epoch, end.slot + i})},
                       GetParam());
  }
  old_.Kill();
  follower_.Put("k", "new");
  const WorldTime began = cluster_.world().now();
  late.Restart();
  EXPECT_EQ(late.Get("k"), "new");
  EXPECT_LT(cluster_.world().now() - began, 2s);
}

TEST_P(HalfWrittenRecord, IsNotConfusedWithOneThatWasAcknowledged) {
  old_.Isolate();
  SimStore::Trap reads(store_, {.op = StoreOp::kGet, .prefix = "log/"}, GetParam());
  old_.Put("k", "new");
  old_.Kill();
  cluster_.RunFor(1min);
  EXPECT_EQ(follower_.Get("k"), "LAGGING");
  reads.Release();
  EXPECT_EQ(cluster_.leader().Get("k"), "new");
}

TEST_P(HalfWrittenRecord, OpenBugHoldsUpAFailoverIfItsMarkIsLocked) {
  const SimStore::Trap upload(store_, Creates("log/", old_), Fate::kHold);
  WaitUntilCaught(cluster_, upload);
  const SimStore::Trap reads(store_, {StoreOp::kGet, std::string(kLatchPrefix)}, GetParam());
  old_.Kill();
  const std::string outcome = Outcome(follower_.Submit(Write(OpKind::kPut, "k", "new")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "outcome");
}

INSTANTIATE_TEST_SUITE_P(ReadsOfIt, HalfWrittenRecord, testing::Values(Fate::kFail, Fate::kHold),
                         [](const auto& fate) {
                           return fate.param == Fate::kFail ? "Fail" : "Hang";
                         });

}  // namespace
}  // namespace varve::sim
