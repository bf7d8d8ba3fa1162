// Large values, whose pointers and bytes travel apart.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Puts large values into one blob, and gives its name.
std::string PutInOneBlob(TestCluster& cluster, const std::vector<std::string>& keys) {
  Commit commit;
  for (const std::string& key : keys) {
    commit.ops.push_back({OpKind::kPut, key, Bytes(Large(key[0]))});
  }
  EXPECT_EQ(Outcome(cluster.follower().Submit(commit)), "OK");
  EXPECT_EQ(cluster.store().Names("blobs/").size(), 1);
  return cluster.store().Names("blobs/").front();
}

// The parameter is how long collection waits for an open ticket.
class DelayedPointer : public testing::TestWithParam<Duration> {
 protected:
  static bool refused() { return GetParam() < 1s; }

  TestCluster cluster_{
      {.settings = kShortRetention, .node = {.tuning = {.ticket_patience = GetParam()}}}};
};

TEST_P(DelayedPointer, AcrossASweepIsRefusedOrReadable) {
  cluster_.RunFor(3s);
  Pause pause("write.uploaded");
  auto write = cluster_.follower().SubmitAsync(Write(OpKind::kPut, "k", Large('x')));
  pause.WaitUntilReached();
  cluster_.Cycle(3);
  ASSERT_EQ(cluster_.store().Names("blobs/").empty(), refused());
  pause.Release();

  EXPECT_EQ(Outcome(write.get()), refused() ? "UNAVAILABLE" : "OK");
  EXPECT_EQ(cluster_.times_reached("judge.ticket_closed"), refused() ? 1 : 0);
  CollectWithoutStragglers(cluster_);
  cluster_.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, DelayedPointer, testing::Values(100ms, 2min));

TEST(Blob, StaysWhenOneValueDiesWhileAnothersPointerIsOnItsWay) {
  TestCluster cluster({.settings = kShortRetention});
  cluster.RunFor(3s);
  TestNode& node = cluster.follower();
  // Values that arrive during an upload share the next one.
  SimStore::Trap busy(cluster.store(), Creates("blobs/", node, 1), Fate::kHold);
  auto earlier = node.SubmitAsync(Write(OpKind::kPut, "earlier", Large('e')));
  WaitUntilCaught(cluster, busy);
  Pause pause("write.observed");
  auto delayed = node.SubmitAsync(Write(OpKind::kInsert, "delayed", Large('d')));
  auto doomed = node.SubmitAsync(Write(OpKind::kPut, "doomed", Large('x')));
  cluster.RunFor(100us);
  busy.Release();
  ASSERT_EQ(Outcome(doomed.get()), "OK");
  ASSERT_EQ(Outcome(earlier.get()), "OK");
  ASSERT_GT(cluster.times_reached("blob.values_shared_an_upload"), 0);
  cluster.MoveHorizonPast(cluster.Delete("doomed"));
  cluster.Cycle();
  ASSERT_GT(cluster.times_reached("compaction.delete_dropped"), 0);
  ASSERT_FALSE(delayed.ready());
  pause.Release();

  EXPECT_EQ(Outcome(delayed.get()), "OK");
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

TEST(Blob, IsNotRefusedWhenWrittenJustAfterAPause) {
  TestCluster cluster({.settings = kConstantCycles});
  TestNode& old_leader = cluster.leader();
  TestNode& paused = cluster.follower();
  old_leader.Freeze();
  paused.Freeze();
  cluster.Put("meanwhile", "v");
  cluster.RunFor(Tuning().ticket_patience + 1s);
  // A ticket dated by the paused node's View would be refused.
  ASSERT_GT(cluster.leader().view()->state->closed_blob_ticket, paused.view()->applied_ts());
  old_leader.Thaw();
  paused.Thaw();

  EXPECT_EQ(Outcome(paused.Submit(Write(OpKind::kPut, "k", Large('x')))), "OK");
  EXPECT_EQ(cluster.times_reached("judge.ticket_closed"), 0);
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

TEST(Blob, IsNotRefusedForAPauseWhileItsNodeCatchesUp) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  node.Isolate();
  node.CutOffFromStore();
  cluster.RunFor(2s);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", Large('x')));
  cluster.RunFor(400ms);
  node.Freeze();
  cluster.Heal();
  cluster.RunFor(1700ms);
  node.Thaw();

  EXPECT_EQ(Outcome(write.get()), "OK");
}

// Most of a blob has died, so that the value of "k" will be moved out of it.
class RewrittenBlob : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.RunFor(3s);
    cluster_.Cycle(2);
    for (const char* key : {"a", "b", "c", "d"}) cluster_.Delete(key);
    cluster_.RunFor(2s);
  }

  TestCluster cluster_{{.settings = kShortRetention,
                        .node = {.tuning = {.retire_patience = 500ms}, .cache_bytes = 1}}};
  std::string blob_ = PutInOneBlob(cluster_, {"a", "b", "c", "d", "k"});
};

TEST_F(RewrittenBlob, IsStillReadRightByAnOldReader) {
  Pause pause("read.view_taken");
  auto read = cluster_.follower().GetAsync("k", When::Recent());
  pause.WaitUntilReached();
  cluster_.Checkpoint();
  WaitUntilCollected(cluster_, blob_);
  pause.Release();

  EXPECT_EQ(read.get(), Large('k'));
  EXPECT_GT(cluster_.times_reached("blob.repacked"), 0);
  EXPECT_GT(cluster_.times_reached("read.object_missing"), 0);
}

TEST_F(RewrittenBlob, DoesNotReviveAKeyThatIsOverwrittenDeletedAndPurgedMeanwhile) {
  SimStore::Trap rewrite(cluster_.store(), Creates("blobs/", cluster_.leader(), 1), Fate::kHold);
  cluster_.Checkpoint();
  WaitUntilCaught(cluster_, rewrite);
  cluster_.Put("k", "overwritten");
  cluster_.Checkpoint();
  const Timestamp deleted = cluster_.Delete("k");
  cluster_.RunFor(2s);
  cluster_.Checkpoint();
  ASSERT_GT(cluster_.leader().view()->horizon(), deleted);
  rewrite.Release();

  CollectWithoutStragglers(cluster_);
  EXPECT_THAT(cluster_.store().Names("blobs/"), testing::IsEmpty());
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k"), kAbsent);
  cluster_.ExpectMatchesOracle();
}

TEST(ReviewFindings, LargeValueMayTakeLongerToFetchThanOtherReads) {
  TestCluster cluster;
  const std::string document(16 * kMiB, 'd');
  cluster.Put("document", document);
  cluster.store().conditions().bytes_per_second = 3 * kMiB;
  const WorldTime began = cluster.world().now();
  EXPECT_TRUE(cluster.follower().Get("document") == document);
  EXPECT_GT(cluster.world().now() - began, kRequestTimeout);
}

}  // namespace
}  // namespace varve::sim
