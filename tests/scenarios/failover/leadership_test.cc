// Deposed leaders, slow candidates, and elections at bad moments.
#include "catalog/roots.h"
#include "tests/scenarios/clocks/confirmations.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

std::vector<Root> AllRoots(TestCluster& cluster) {
  std::vector<Root> roots;
  for (const std::string& name : cluster.store().Names("roots/")) {
    roots.push_back(*UnsealRoot(cluster.cluster_id(), name, *cluster.store().Read(name)));
  }
  return roots;
}

TEST(DeposedLeader, AcknowledgesNothingServesNothingStaleAndDeletesNothingNeeded) {
  TestCluster cluster({.settings = kShortRetention});
  TestNode& deposed = cluster.leader();
  cluster.Put("k", "old");
  cluster.RunFor(3s);
  Pause sweep("collect.before_sweep", deposed.name());
  cluster.Checkpoint();
  sweep.WaitUntilReached();
  TestClient writer = deposed.Connect();
  TestClient early_writer = deposed.Connect();
  TestClient reader = deposed.Connect();
  cluster.RunFor(1ms);
  deposed.Freeze();
  cluster.Put("k", "new");
  cluster.Put("large", Large('x'));
  CollectWithoutStragglers(cluster);

  deposed.Isolate();
  auto stale = early_writer.SubmitAsync(Write(OpKind::kPut, "k", "from before the thaw"));
  auto read = reader.GetAsync("k");
  sweep.Release();
  deposed.Thaw();
  // It has yet to run, so it takes this write while it still believes that it leads.
  auto write = writer.SubmitAsync(Write(OpKind::kPut, "k", "from the deposed"));
  EXPECT_THAT(Outcome(write.get()), AnyOf("UNKNOWN", "NOLEADER"));
  EXPECT_THAT(Outcome(stale.get()), AnyOf("UNKNOWN", "NOLEADER", "LAGGING"));
  EXPECT_EQ(read.get(), "LAGGING");
  cluster.Heal();
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

TEST(DeposedLeader, CreatesThatLandAfterTheSealAndAfterCollectionAreHarmless) {
  TestCluster cluster;
  TestNode& deposed = cluster.leader();
  SimStore::Trap after_seal(cluster.store(), Creates("log/", deposed, 2), Fate::kHold);
  SimStore::Trap after_collection(cluster.store(), Creates("log/", deposed), Fate::kHold);
  std::vector<Pending<Result<Receipt>>> writes;
  for (int i = 0; i < 4; ++i, cluster.RunFor(5ms)) {
    writes.push_back(deposed.SubmitAsync(Write(OpKind::kPut, "k", "late")));
  }
  ASSERT_EQ(after_collection.caught().size(), 2);
  deposed.Kill();
  cluster.Put("other", "v");

  after_seal.Release();
  cluster.RunFor(10ms);
  ASSERT_TRUE(cluster.store().Read(after_seal.caught().back()));
  deposed.Restart();
  cluster.ExpectMatchesOracle();
  CollectWithoutStragglers(cluster);
  ASSERT_FALSE(cluster.store().Read(after_seal.caught().back()));

  after_collection.Release();
  cluster.RunFor(10ms);
  ASSERT_TRUE(cluster.store().Read(after_collection.caught().back()));
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
  CollectWithoutStragglers(cluster);
  EXPECT_FALSE(cluster.store().Read(after_collection.caught().back()));
}

// A candidate has found the end of the log, but the leader then goes on, and that slot is
// collected.
class SlowCandidate : public testing::Test {
 protected:
  void SetUp() override {
    candidate_.Isolate();
    bystander_.Freeze();
    leader_.Freeze();
    WaitUntilCaught(cluster_, claim_);
    const std::string last = cluster_.store().Names("log/").back();
    candidate_.Freeze();
    leader_.Thaw();
    cluster_.RunFor(100ms);
    bystander_.Thaw();
    cluster_.Put("k", "v");
    CollectWithoutStragglers(cluster_);
    ASSERT_FALSE(cluster_.store().Read(last));
  }

  void WakeCandidate() {
    leader_.Kill();
    bystander_.Kill();
    claim_.Release();
    candidate_.Thaw();
    cluster_.WaitUntil(
        [&] { return candidate_.view()->leading && candidate_.view()->leader_has_written; },
        "the candidate to lead");
    EXPECT_EQ(candidate_.Get("k"), "v");
    cluster_.Heal();
    cluster_.CatchUp();
    cluster_.ExpectMatchesOracle();
  }

  TestCluster cluster_;
  TestNode& leader_ = cluster_.leader();
  TestNode& candidate_ = cluster_.follower(0);
  TestNode& bystander_ = cluster_.follower(1);
  SimStore::Trap claim_{cluster_.store(),
                        Creates(ClaimName(cluster_.cluster_id(), EpochOf(leader_) + 1), candidate_),
                        Fate::kHold};
};

TEST_F(SlowCandidate, NeverLeadsFromACollectedSlot) { WakeCandidate(); }

TEST_F(SlowCandidate, LosesNothingByDeposingALiveLeader) {
  const int64_t epoch = EpochOf(leader_);
  claim_.Release();
  candidate_.Thaw();
  cluster_.RunFor(10s);
  EXPECT_GT(EpochOf(cluster_.leader()), epoch);
  EXPECT_EQ(cluster_.leader().Get("k"), "v");
  cluster_.Heal();
  cluster_.CatchUp();
  cluster_.ExpectMatchesOracle();
}

TEST_F(SlowCandidate, FindsTheCutBeyondRootsThatTheStoreHasLost) {
  LoseOldRoots(cluster_);
  WakeCandidate();
}

TEST_F(SlowCandidate, FindsTheCutUnfallenUnderANewLeaderThatWaitsForASlowNode) {
  const Root before = AllRoots(cluster_).back();
  const ViewPtr slow_reader = leader_.view();
  cluster_.Promote(bystander_);
  cluster_.Cycle();
  ASSERT_GT(AllRoots(cluster_).back().number, before.number);
  WakeCandidate();
  EXPECT_TRUE(std::ranges::is_sorted(AllRoots(cluster_), {}, &Root::cut_slot));
}

// The parameter is what becomes of the first attempt at a record.
class RetriedCreate : public testing::TestWithParam<Fate> {};

TEST_P(RetriedCreate, CommitsOnceAndLeavesNoGap) {
  TestCluster cluster;
  const int64_t epoch = EpochOf(cluster.leader());
  SimStore::Trap first(cluster.store(), Creates("log/", cluster.leader(), 1), GetParam());
  EXPECT_EQ(cluster.leader().Submit(Increment("n"))->number, 1);
  first.Release();
  EXPECT_EQ(cluster.follower().Submit(Increment("n"))->number, 2);
  EXPECT_EQ(cluster.times_reached("store.create_retried"), 1);
  EXPECT_EQ(EpochOf(cluster.leader()), epoch);
  RestartAll(cluster);
  EXPECT_EQ(cluster.leader().Get("n"), "2");
}

INSTANTIATE_TEST_SUITE_P(All, RetriedCreate,
                         testing::Values(Fate::kLoseReply, Fate::kFail, Fate::kLandLate));

TEST(Lease, IsNotRenewedByARetry) {
  // With one record in flight, no later one can earn a lease before the retry ends. A leader that
  // had a successor would find it, and confirm nothing.
  TestCluster cluster({.nodes = 1, .node = {.tuning = {.records_in_flight = 1}}});
  TestNode& old = cluster.leader();
  cluster.Put("k", "old");
  SimStore::Trap lost(cluster.store(), Creates("log/", old), Fate::kLoseReply);
  cluster.RunFor(old.view()->state->settings.lease + 500ms);
  ASSERT_GT(lost.caught().size(), 1);
  lost.Release();
  const SimStore::Trap retry(cluster.store(), Creates("log/", old, 1), Fate::kNormal);
  const SimStore::Trap later(cluster.store(), Creates("log/", old), Fate::kHold);
  WaitUntilCaught(cluster, later);

  ASSERT_EQ(cluster.times_reached("store.found_own_create"), 1);
  ASSERT_TRUE(old.view()->leading);
  const SimStore::Trap looks(cluster.store(), {StoreOp::kGet, "epochs/"}, Fate::kHold);
  EXPECT_EQ(old.Get("k"), "LAGGING");
}

TEST(Lease, ThatIsShortenedByARecordWhoseReplyIsLostServesNothingStale) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = 3s}});
  TestNode& old = cluster.leader();
  cluster.Put("k", "old");
  const SimStore::Trap lost(cluster.store(), Creates("log/", old), Fate::kHoldReply);
  auto shortened = old.SubmitAsync(Configure{{{"lease", 100ms}}});
  cluster.RunFor(10ms);
  old.Isolate();
  ASSERT_EQ(old.Get("k"), "old");

  cluster.Put("k", "new");
  ASSERT_EQ(cluster.leader().view()->state->settings.lease, 100ms);
  ASSERT_EQ(old.view()->state->settings.lease, 3s);
  EXPECT_EQ(old.Get("k"), "LAGGING");
}

// The parameters are where the leader dies, and where its successor does.
class DeathInACheckpoint : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(DeathInACheckpoint, AndThenInMidPromotionLosesNothing) {
  TestCluster cluster({.nodes = 4, .settings = kShortRetention});
  cluster.Put("deleted", "v");
  cluster.Put("large", Large('x'));
  cluster.RunFor(3s);
  cluster.Cycle();
  cluster.Delete("deleted");
  cluster.Put("large", Large('y'));
  TestNode& leader = cluster.leader();
  Pause first(std::get<0>(GetParam()), leader.name());
  auto cut = leader.SubmitAsync(CutNow{});
  first.WaitUntilReached();
  leader.Kill();
  Pause second(std::get<1>(GetParam()));
  cluster.node(second.WaitUntilReached()).Kill();

  cluster.Put("after", "v");
  cluster.ExpectMatchesOracle();
  CollectWithoutStragglers(cluster);
  EXPECT_EQ(cluster.store().Names("manifests/").size(), 1);
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(
    All, DeathInACheckpoint,
    testing::Combine(testing::Values("checkpoint.flushed", "checkpoint.manifest_saved",
                                     "pickup.loaded", "checkpoint.committed",
                                     "checkpoint.root_written", "collect.before_sweep"),
                     testing::Values("election.before_claim", "election.claimed",
                                     "election.before_door", "election.before_start",
                                     "election.started", "checkpoint.manifest_saved")));

TEST(Promotion, BeforeAnyCheckpointKeepsEveryWrite) {
  TestCluster cluster({.nodes = 0});
  const Pause no_checkpoint("checkpoint.flushed");
  TestNode& first = cluster.AddNode();
  TestNode& second = cluster.AddNode({.may_lead = false});
  cluster.Put("k", "v");
  ASSERT_EQ(first.view()->committed_checkpoint.id, CheckpointId{0});
  first.Kill();
  second.options().may_lead = true;
  second.Restart();
  EXPECT_EQ(cluster.leader().Get("k"), "v");
  cluster.Cycle();
  cluster.ExpectMatchesOracle();
}

TEST(Handover, ThereAndBackDisturbsNeitherAnIdleClientNorAnOpenScan) {
  TestCluster cluster;
  TestNode& a = cluster.leader();
  for (int i = 0; i < 3; ++i) cluster.Put(Shipment(i), "loaded");
  TestClient idle = a.Connect();
  ASSERT_EQ(idle.Submit(Increment("n"))->number, 1);
  Cursor cursor(When::Latest(), {.range = {.prefix = "shipment/"}, .limit = 1});
  for (TestNode* next : {&cluster.follower(), &a}) {
    ASSERT_EQ(Outcome(cursor.Next(a)), "OK");
    cluster.Promote(*next);
    cluster.Put(Shipment(2), "sailed under " + next->name());
    cluster.Cycle();
  }
  EXPECT_EQ(cursor.Finish(a), cluster.Expected(cursor.ts(), {.range = {.prefix = "shipment/"}}));
  EXPECT_EQ(idle.Submit(Increment("n"))->number, 2);
  EXPECT_EQ(idle.Get(Shipment(2)), "sailed under " + a.name());
}

TEST(Handover, StraightAfterAnotherWaitsForTheNewLeaderToHearFromASuccessor) {
  for (const bool named : {false, true}) {
    TestCluster cluster({.nodes = 2});
    TestNode& first = cluster.leader();
    TestNode& second = cluster.follower();
    Pause started("election.started", second.name());
    auto there = first.SubmitAsync(HandOver{second.name()});
    started.WaitUntilReached();
    cluster.Block(first, second);
    started.Release();
    cluster.WaitUntil([&] { return second.view()->leading; }, "the first handover");

    TestClient client = second.Connect();
    const std::string successor = named ? first.name() : "";
    auto back = client.Call([=](Session& session) { return session.StepDown(successor); });
    cluster.RunFor(300ms);
    cluster.Heal();
    EXPECT_EQ(Outcome(back.get()), "OK");
    EXPECT_EQ(&cluster.leader(), &first);
    EXPECT_EQ(Outcome(first.StepDown("nobody")), "ERR");
  }
}

TEST(Handover, PassesOverANodeThatIsBehind) {
  TestCluster cluster({.nodes = 2});
  TestNode& current = cluster.follower();
  TestNode& behind = cluster.AddNode({.tuning = {.ingest_bytes = 1}});
  const SimStore::Trap pickup(cluster.store(), {StoreOp::kGet, "manifests/", behind.name()},
                              Fate::kHold);
  cluster.Put("k", "v");
  cluster.Checkpoint();
  WaitUntilCaught(cluster, pickup);
  cluster.RunFor(1s);
  // Its waiting read makes it the last to be heard from.
  TestNode& leader = cluster.leader();
  cluster.Block(current, leader);
  auto read = behind.GetAsync("k");
  cluster.RunFor(10ms);

  const WorldTime began = cluster.world().now();
  auto handover = leader.SubmitAsync(HandOver{});
  cluster.WaitUntil([&] { return current.view()->leading; }, "a successor", 5s);
  EXPECT_LT(cluster.world().now() - began, 100ms);
}

TEST(Handover, EndsTheOldLeadersLeaseEvenIfItHearsNothingMore) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = 10s}});
  TestNode& old = cluster.leader();
  cluster.Put("k", "old");
  const WorldTime lease_end = cluster.world().now() + 9s;
  const SimStore::Trap lost(cluster.store(), Creates("log/", old), Fate::kHoldReply);
  auto handover = old.SubmitAsync(HandOver{cluster.follower().name()});
  cluster.RunFor(10ms);
  old.Isolate();
  cluster.Put("k", "new");
  ASSERT_LT(cluster.world().now(), lease_end);
  EXPECT_EQ(old.Get("k"), "LAGGING");
}

// The parameter says whether the leader logs that its last write was confirmed.
class RestartedNode : public testing::TestWithParam<bool> {};

TEST_P(RestartedNode, DoesNotTakeTheLastRecordBeforeAFailoverForNow) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = 2s}});
  TestNode& node = cluster.leader();
  cluster.RunFor(1s);
  const Timestamp written = node.Put("k", "v");
  if (GetParam()) AwaitLoggedConfirmations(cluster);
  const Timestamp killed_at = node.view()->applied_ts();
  node.Kill();
  cluster.RunFor(1s);
  node.options().may_lead = false;
  node.Restart();
  node.Isolate();
  const When when{.kind = When::Kind::kAgo, .ago = 500ms};
  TestClient client = node.Connect();
  const Result<Timestamp> ts =
      client.Call([when](Session& session) { return session.Resolve(when); }).get();
  ASSERT_EQ(Outcome(ts), "OK");
  // An age may leave out a write in doubt (F9), but nothing before it.
  EXPECT_GE(*ts, GetParam() ? killed_at + 500ms : written - 1us);
}

INSTANTIATE_TEST_SUITE_P(Logged, RestartedNode, testing::Bool());

TEST(BusyLeader, ThatStopsDeadWithRecordsInFlightIsReplacedSoonAfterItsLease) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  TestClient writer = follower.Connect();
  std::vector<Pending<Result<Receipt>>> writes;
  for (int count = 0; count < 400; ++count) {
    writes.push_back(writer.SubmitAsync(Write(OpKind::kPut, "k", std::to_string(count))));
    cluster.RunFor(500us);
  }
  cluster.leader().Freeze();
  const WorldTime began = cluster.world().now();
  for (auto& write : writes) EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_GT(cluster.world().now() - began, 1s);
  EXPECT_LT(cluster.world().now() - began, 1250ms);
  EXPECT_EQ(follower.Get("k"), "399");
}

TEST(UnreachableLeader, ThatStillReachesTheStoreIsReplacedInTime) {
  TestCluster cluster;
  const WorldTime began = cluster.world().now();
  cluster.leader().Isolate();
  cluster.leader();
  EXPECT_LT(cluster.world().now() - began, 10s);
  EXPECT_GE(cluster.times_reached("leader.yields_to_complaints"), 1);
  cluster.follower().Put("k", "v");
  cluster.ExpectMatchesOracle();
}

TEST(UnreachableLeader, CostsLittleMoreThanADeadOne) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  follower.Put("k", "old");
  cluster.leader().Isolate();
  const WorldTime began = cluster.world().now();
  follower.Put("k", "new");
  EXPECT_LT(cluster.world().now() - began, 1500ms);
  EXPECT_GE(cluster.times_reached("leader.yields_to_complaints"), 1);
  cluster.ExpectMatchesOracle();
}

TEST(UnreachableLeader, ThatLosesOnlyTheStoreIsReplacedAndThenFollows) {
  TestCluster cluster;
  TestNode& old = cluster.leader();
  TestNode& follower = cluster.follower();
  old.CutOffFromStore();
  follower.Put("k", "v");
  EXPECT_NE(&cluster.leader(), &old);
  EXPECT_THAT(old.Get("k"), AnyOf("v", "LAGGING"));
  cluster.Heal();
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

TEST(SimulationFindings, SlowFailoverIsNotFollowedByAHandover) {
  TestCluster cluster({.settings = {.lease = 2s}});
  cluster.leader().Kill();
  const Epoch epoch = cluster.leader().view()->leadership->epoch;
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.leader().view()->leadership->epoch.number, epoch.number);
}

TEST(SimulationFindings, LeadDoesNotGoRoundWhileLinksTakeOverASecondToOpen) {
  TestCluster cluster({.nodes = 4});
  cluster.network().conditions() = {.least_latency = 400ms, .most_latency = 400ms};
  cluster.RunFor(3s);
  std::ignore = cluster.leader().StepDown();
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.leader().view()->leadership->epoch.number, 2);
}

}  // namespace
}  // namespace varve::sim
