// Writes that race each other, a seal, or their own copies.
#include "base/codec.h"
#include "cluster/messages/messages.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::UnorderedElementsAre;

TEST(Writes, RacingInsertsAndDeletesHaveOneWinnerEach) {
  TestCluster cluster({.settings = kConstantCycles});
  StallAtRandom(cluster, 150ms);
  for (int round = 0; round < 60; ++round) {
    const OpKind kind = round % 2 == 0 ? OpKind::kInsert : OpKind::kDelete;
    std::vector<Pending<Result<Receipt>>> racers;
    for (TestNode& node : cluster.nodes()) {
      racers.push_back(node.SubmitAsync(Write(kind, "k", round % 2 == 0 ? node.name() : "")));
    }
    ASSERT_THAT(
        (std::array{Outcome(racers[0].get()), Outcome(racers[1].get()), Outcome(racers[2].get())}),
        UnorderedElementsAre("OK", "CONFLICT", "CONFLICT"));
  }
  EXPECT_GT(cluster.times_reached("judge.rests_on_write_in_flight"), 0);
  EXPECT_GT(cluster.times_reached("admission.looked_again"), 0);
  cluster.ExpectMatchesOracle();
}

// The leader is A, and B is the only other node that may lead.
class Failover : public testing::Test {
 protected:
  void SetUp() override {
    origin_.options().may_lead = false;
    origin_.Restart();
    cluster_.CatchUp();
  }

  TestCluster cluster_;
  TestNode& a_ = cluster_.leader();
  TestNode& b_ = cluster_.follower(0);
  TestNode& origin_ = cluster_.follower(1);
};

TEST_F(Failover, RefusalThatRestsOnADiscardedWriteIsNeverSeen) {
  SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHold);
  auto discarded = a_.SubmitAsync(Write(OpKind::kInsert, "k", "discarded"));
  cluster_.RunFor(10ms);
  auto second = origin_.SubmitAsync(Write(OpKind::kInsert, "k", "second"));
  cluster_.RunFor(10ms);
  ASSERT_EQ(cluster_.times_reached("judge.rests_on_write_in_flight"), 1);
  ASSERT_FALSE(second.ready());
  a_.Kill();

  EXPECT_EQ(Outcome(second.get()), "OK");
  EXPECT_EQ(Outcome(discarded.get()), "UNKNOWN");
  held.Release();
  cluster_.Cycle();
  cluster_.ExpectMatchesOracle();
}

TEST_F(Failover, TokenAppliesAWriteOnceAcrossALeaderChangeAndACheckpoint) {
  SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHoldReply);
  auto lost = a_.SubmitAsync(Increment("n", "token"));
  cluster_.RunFor(10ms);
  a_.Kill();
  ASSERT_EQ(Outcome(lost.get()), "UNKNOWN");
  ASSERT_EQ(&cluster_.leader(), &b_);
  ASSERT_EQ(b_.Get("n"), "1");

  const Timestamp committed = origin_.Submit(Increment("n", "token"))->ts;
  cluster_.Cycle(2);
  held.Release();
  RestartAll(cluster_);
  EXPECT_EQ(origin_.Submit(Increment("n", "token"))->ts, committed);
  EXPECT_EQ(cluster_.times_reached("judge.token_repeated"), 2);
  EXPECT_EQ(origin_.Get("n"), "1");
  EXPECT_EQ(origin_.Get("n", committed - 1us), kAbsent);
}

TEST_F(Failover, WriteThatItsOriginReadsFromTheStoreIsLatestEverywhereOnceAcknowledged) {
  origin_.Put("other", "v");  // No heartbeat is due.
  // The origin asks for the slot after the write's only once it has read that one.
  LogPosition after = *ParseRecordName(cluster_.store().Names("log/").back());
  after.slot = after.slot + 2;
  const SimStore::Trap reads(cluster_.store(), {StoreOp::kGet, RecordName(after), origin_.name()},
                             Fate::kNormal);
  SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHoldReply);
  auto write = origin_.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster_.RunFor(10ms);
  ASSERT_EQ(held.caught().size(), 1);
  const std::string record = held.caught().front();
  ASSERT_EQ(ParseRecordName(record)->slot + 1, after.slot);
  WaitUntilCaught(cluster_, reads);
  cluster_.RunFor(20ms);
  // The leader still holds its lease, and has not heard of the write.
  ASSERT_TRUE(cluster_.store().Read(record));
  ASSERT_EQ(a_.Get("k"), kAbsent);
  EXPECT_FALSE(write.ready());

  ASSERT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(a_.Get("k"), "v");  // It has still not heard, but finds its gate closed.
  EXPECT_EQ(b_.Get("k"), "v");
  held.Release();
  cluster_.CatchUp();
  for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k"), "v") << node.name();
}

TEST_F(Failover, ForwardLeftInAPausedLeadersSocketIsAppliedOnceEvenIfItLeadsAgain) {
  a_.Freeze();
  ASSERT_EQ(Outcome(origin_.Submit(Increment("n"))), "OK");
  ASSERT_EQ(cluster_.times_reached("forwarder.sealed_before_verdict"), 1);
  a_.Thaw();
  cluster_.RunFor(500ms);
  cluster_.Promote(a_);
  cluster_.RunFor(5s);
  EXPECT_EQ(a_.Get("n"), "1");
}

TEST_F(Failover, ForwardThatIsSentAgainOverANewLinkIsAppliedOnce) {
  SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHold);
  auto write = origin_.SubmitAsync(Increment("n"));
  cluster_.RunFor(10ms);
  cluster_.network().BreakLinks(origin_.name());
  cluster_.RunFor(100ms);
  ASSERT_EQ(cluster_.times_reached("forwarder.resent_in_epoch"), 1);
  held.Release();
  EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(origin_.Submit(Increment("n"))->number, 2);
}

TEST_F(Failover, ForwardWhoseVerdictItsOriginJumpsOverIsUnknownAndNotSentAgain) {
  b_.options().tuning = {.backlog_bytes = 1, .retire_patience = 10ms};
  b_.Restart();
  cluster_.CatchUp();
  origin_.CutOffFromStore();
  cluster_.Block(a_, origin_);
  auto write = origin_.SubmitAsync(Increment("n"));
  cluster_.RunFor(20ms);
  cluster_.Promote(b_);
  cluster_.Cycle(3);
  cluster_.store().SetCutOff(origin_.name(), false);

  EXPECT_EQ(Outcome(write.get()), "UNKNOWN");
  EXPECT_EQ(cluster_.times_reached("forwarder.verdict_skipped"), 1);
  EXPECT_EQ(origin_.Submit(Increment("n"))->number, 2);
}

TEST_F(Failover, FollowerThatHearsOnlyTheDeposedLeaderServesNothingStale) {
  cluster_.Put("k", "old");
  origin_.CutOffFromStore();
  const SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHold);
  b_.Put("k", "new");
  ASSERT_TRUE(a_.view()->leading);
  const uint64_t looks = cluster_.times_reached("prover.looked_for_reads");
  EXPECT_EQ(origin_.Get("k"), "LAGGING");
  EXPECT_GT(cluster_.times_reached("prover.looked_for_reads"), looks);
}

// The test plays a follower that has not yet seen its other link to the old leader close.
TEST_F(Failover, DeposedLeaderAnswersNoOldQuestionWithItsSuccessorsProof) {
  cluster_.Put("k", "old");
  const Epoch epoch = a_.view()->leadership->epoch;
  const auto transport = cluster_.network().Listen(cluster_.outside());
  const auto link = transport->Dial(a_.name(), PeerService::kProof);
  std::vector<int64_t> proved;
  const auto note = [&](const Bytes& message) {
    if (const auto tag = Decode<ProofAnswer>(message)->tag) proved.push_back(*tag);
  };
  link->Start({.on_message = note, .on_close = [] {}});
  const auto ask = [&](int64_t tag, bool for_read) {
    link->Send(Encode(ProofQuestion{epoch, tag, for_read}));
    cluster_.RunFor(20ms);
  };
  ask(1, /*for_read=*/true);

  Pause late_end("proofs.desk_outlives_its_leader", a_.name());
  SimStore::Trap held(cluster_.store(), Creates("log/", a_), Fate::kHold);
  b_.Put("k", "new");
  ASSERT_TRUE(a_.view()->leading);
  ask(2, /*for_read=*/true);
  held.Release();
  late_end.WaitUntilReached();
  EXPECT_EQ(a_.Get("k"), "new");
  ask(3, /*for_read=*/false);
  EXPECT_EQ(proved, std::vector<int64_t>{1});
}

// The parameter is how many of the two writes' records land before the seal.
class PipelineAcrossASeal : public Failover, public testing::WithParamInterface<int> {};

TEST_P(PipelineAcrossASeal, HasTheOutcomeOfRunningInOrder) {
  cluster_.Put("k", "first");
  const SimStore::Trap landing(cluster_.store(), Creates("log/", a_, GetParam()), Fate::kHoldReply);
  const SimStore::Trap lost(cluster_.store(), Creates("log/", a_), Fate::kHold);
  TestClient client = origin_.Connect();
  auto inserted = client.SubmitAsync(Write(OpKind::kInsert, "k", "second"));
  cluster_.RunFor(10ms);
  auto deleted = client.SubmitAsync(Write(OpKind::kDelete, "k"));
  cluster_.RunFor(10ms);
  ASSERT_EQ(landing.caught().size() + lost.caught().size(), 2);
  a_.Kill();

  EXPECT_EQ(Outcome(inserted.get()), "CONFLICT");
  EXPECT_EQ(Outcome(deleted.get()), "OK");
  EXPECT_EQ(cluster_.times_reached("forwarder.sealed_before_verdict"), 2 - GetParam());
  EXPECT_EQ(client.Get("k"), kAbsent);
}

INSTANTIATE_TEST_SUITE_P(All, PipelineAcrossASeal, testing::Values(0, 1, 2));

TEST(Writes, WatchOnAnAbsentKeySeesItComeAndGoInAnyLayer) {
  TestCluster cluster;
  Commit exec = Write(OpKind::kPut, "other", "v");
  exec.ops.push_back({.kind = OpKind::kCheck, .key = "k", .read_at = cluster.follower().Now()});
  cluster.Put("k", "v");
  cluster.Delete("k");
  EXPECT_EQ(Outcome(cluster.follower().Submit(exec)), "CONFLICT");
  cluster.Cycle(2);
  EXPECT_EQ(Outcome(cluster.follower().Submit(exec)), "CONFLICT");
}

// The parameter is the size of each value.
class LargestCommit : public testing::TestWithParam<size_t> {};

TEST_P(LargestCommit, GoesThroughASlowStoreWithNoElectionAndNoResend) {
  TestCluster cluster;
  const int64_t epoch = EpochOf(cluster.leader());
  cluster.store().conditions() = {
      .least_latency = 40ms, .most_latency = 80ms, .bytes_per_second = 8 * kMiB};
  const size_t ops = std::min(kMaxCommitOps, kMaxValueBytes / GetParam());
  const Bytes value(Large('v', GetParam()));
  Commit commit;
  for (size_t i = 0; i < ops; ++i) {
    commit.ops.push_back({OpKind::kPut, Shipment(static_cast<int>(i)), value});
  }

  EXPECT_EQ(Outcome(cluster.follower().Submit(commit)), "OK");
  EXPECT_EQ(cluster.follower(1).Get(commit.ops.back().key), value.view());
  EXPECT_EQ(EpochOf(cluster.leader()), epoch);
  EXPECT_EQ(cluster.times_reached("forwarder.resent_in_epoch"), 0);
  EXPECT_EQ(cluster.times_reached("store.create_retried"), 0);
}

// The smallest values that make up the limit, and the largest that go through the log.
INSTANTIATE_TEST_SUITE_P(All, LargestCommit, testing::Values(kMaxValueBytes / kMaxCommitOps, 1023));

Op Increment(std::string key) {
  return {.kind = OpKind::kIncrement, .key = std::move(key), .delta = 1};
}

TEST(SimulationFindings, DeleteInTheSameCommitDoesNotChangeAnIncrementsResult) {
  TestCluster cluster;
  cluster.Put("doomed", "v");
  EXPECT_EQ(cluster.leader().Submit(Commit{{Increment("n"), {OpKind::kDel, "doomed"}}})->number, 1);
}

TEST(SimulationFindings, NumberCanBeIncrementedWhenEveryValueCountsAsLarge) {
  TestCluster cluster({.node = {.storage = {.large_value_bytes = 1, .runs = 1}}});
  cluster.Put("n", "41");
  for (int i = 0; i < 4; ++i) {
    cluster.Put("other", "v");
    cluster.Cycle();
  }
  EXPECT_EQ(cluster.leader().Submit(Commit{{Increment("n")}})->number, 42);
}

// Seeds reach this branch often, but hardly ever in a way that a client could notice.
TEST(SimulationFindings, WriteAddressedToAnEarlierEpochOfTheSameLeaderIsDropped) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& unaware = cluster.follower(1);
  unaware.CutOffFromStore();
  cluster.Promote(cluster.follower());
  cluster.Promote(leader);
  cluster.RunFor(1s);
  auto put = unaware.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(1s);
  EXPECT_EQ(leader.Get("k"), kAbsent);
  cluster.Heal();
  EXPECT_EQ(Outcome(put.get()), "OK");
  EXPECT_GT(cluster.times_reached("downstream.follower_of_other_epoch"), 0);
}

}  // namespace
}  // namespace varve::sim
