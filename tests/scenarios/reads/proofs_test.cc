// Reads on nodes whose clocks are not known to count a freeze (F11).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

class UntrustedClocks : public testing::Test {
 protected:
  UntrustedClocks() {
    cluster_.Put("k", "old");
    cluster_.RunFor(3s);
  }

  // They are frozen while the rest go on, and then hear of nobody but each other.
  void FreezeAndOverwrite(std::initializer_list<TestNode*> frozen, Duration then = 8s) {
    for (TestNode* node : frozen) {
      node->FreezeWithClock();
      for (const TestNode& other : cluster_.nodes()) {
        if (std::ranges::find(frozen, &other) != frozen.end()) continue;
        cluster_.Block(*node, other);
        cluster_.Block(other, *node);
      }
    }
    cluster_.Put("k", "new");
    cluster_.RunFor(then);
  }

  static std::vector<Pending<std::string>> ReadInEveryWay(TestNode& node) {
    std::vector<Pending<std::string>> reads;
    for (const When when : {When::Latest(), When::Recent(), When::Ago(1s)}) {
      reads.push_back(node.GetAsync("k", when));
    }
    return reads;
  }

  TestCluster cluster_{{.node = {.trust_clock = false}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& follower_ = cluster_.follower();
};

TEST_F(UntrustedClocks, AThawedLeaderServesNothingStale) {
  FreezeAndOverwrite({&leader_});
  auto reads = ReadInEveryWay(leader_);
  leader_.Thaw();
  for (auto& read : reads) EXPECT_THAT(read.get(), AnyOf("new", "LAGGING"));
}

// The store's clock shows only a longer freeze, so here nothing but the gate can tell.
TEST_F(UntrustedClocks, NorDoesOneThatWasFrozenJustLongEnoughToBeReplaced) {
  cluster_.RunFor(3s);
  ASSERT_EQ(leader_.Get("k"), "old");
  FreezeAndOverwrite({&leader_}, /*then=*/0s);
  const SimStore::Trap slow(cluster_.store(), Creates("log/", leader_), Fate::kHold);
  auto read = leader_.GetAsync("k");
  leader_.Thaw();
  EXPECT_THAT(read.get(), AnyOf("new", "LAGGING"));
}

TEST_F(UntrustedClocks, AThawedFollowerServesNothingStale) {
  FreezeAndOverwrite({&follower_});
  auto reads = ReadInEveryWay(follower_);
  follower_.Thaw();
  for (auto& read : reads) EXPECT_THAT(read.get(), AnyOf("new", "LAGGING"));
}

TEST_F(UntrustedClocks, NorDoesOneThatThawsTogetherWithItsLeader) {
  FreezeAndOverwrite({&leader_, &follower_});
  // The leader's next record would depose it.
  const SimStore::Trap slow(cluster_.store(), Creates("log/", leader_), Fate::kHold);
  auto reads = ReadInEveryWay(follower_);
  leader_.Thaw();
  follower_.Thaw();
  for (auto& read : reads) EXPECT_THAT(read.get(), AnyOf("new", "LAGGING"));
}

TEST_F(UntrustedClocks, ReadsShareOneGetAndWaitForNoRecord) {
  cluster_.WaitUntil(
      [&, last = leader_.view()->applied_ts()] { return leader_.view()->applied_ts() > last; },
      "a heartbeat");
  const WorldTime began = cluster_.world().now();
  const uint64_t looks = cluster_.times_reached("prover.looked_for_reads");
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 100; ++i) {
    for (TestNode& node : cluster_.nodes()) reads.push_back(node.GetAsync("k"));
  }
  for (auto& read : reads) EXPECT_EQ(read.get(), "old");
  EXPECT_LT(cluster_.world().now() - began, 50ms);
  EXPECT_LT(cluster_.times_reached("prover.looked_for_reads") - looks, 20);
}

TEST_F(UntrustedClocks, ALookProvesNothingForAReadThatCameAfterItWasSent) {
  TestNode& heir = cluster_.follower(1);
  follower_.CutOffFromStore();
  const SimStore::Trap unaware(cluster_.store(), Creates("log/", leader_), Fate::kHold);
  cluster_.RunFor(10ms);
  // A later look would find the gate closed, and its reply would race with this one's.
  SimStore::Trap slow(cluster_.store(), {StoreOp::kGet, "epochs/", leader_.name(), /*limit=*/1},
                      Fate::kHoldReply);
  auto early = follower_.GetAsync("k");
  WaitUntilCaught(cluster_, slow);
  cluster_.RunFor(10ms);
  const SimStore::Trap stuck(cluster_.store(), {.process = leader_.name()}, Fate::kHold);
  heir.Put("k", "new");
  auto late = follower_.GetAsync("k");
  cluster_.RunFor(10ms);
  slow.Release();
  EXPECT_EQ(early.get(), "old");
  EXPECT_EQ(late.get(), "LAGGING");
}

TEST_F(UntrustedClocks, AProofWaitsBehindNoWrite) {
  cluster_.network().NarrowOutOf(follower_.name(), 50'000);
  TestClient writer = follower_.Connect();
  for (int i = 0; i < 100; ++i) {
    std::ignore = writer.SubmitAsync(Write(OpKind::kPut, Shipment(i), std::string(1000, 'v')));
  }
  cluster_.RunFor(100ms);
  const WorldTime began = cluster_.world().now();
  EXPECT_EQ(follower_.Get("k"), "old");
  EXPECT_LT(cluster_.world().now() - began, 20ms);
}

TEST_F(UntrustedClocks, EndlessReadsAskTheStoreOnlyEveryFewMilliseconds) {
  auto& conditions = cluster_.store().conditions();
  for (const Duration look : {5ms, 25ms}) {
    conditions.least_latency = conditions.most_latency = look;
    const uint64_t looks = cluster_.times_reached("prover.looked_for_reads");
    std::vector<Pending<std::string>> reads;
    for (int i = 0; i < 2000; ++i, cluster_.RunFor(500us)) reads.push_back(leader_.GetAsync("k"));
    EXPECT_LE(cluster_.times_reached("prover.looked_for_reads") - looks, 1s / 3ms + 1);
    for (auto& read : reads) EXPECT_EQ(read.get(), "old");
  }
}

TEST_F(UntrustedClocks, ReadsOfADistantStoreWaitLittleLongerThanOneLook) {
  constexpr Duration kLook = 40ms;
  auto& conditions = cluster_.store().conditions();
  conditions.least_latency = conditions.most_latency = kLook;
  std::deque<std::pair<WorldTime, Pending<std::string>>> reads;
  std::vector<Duration> waits;
  while (waits.size() < 400) {
    reads.emplace_back(cluster_.world().now(), follower_.GetAsync("k"));
    cluster_.RunFor(500us);
    for (; !reads.empty() && reads.front().second.ready(); reads.pop_front()) {
      waits.push_back(std::chrono::ceil<Duration>(cluster_.world().now() - reads.front().first));
    }
  }
  std::ranges::sort(waits);
  EXPECT_GT(waits[waits.size() / 2], kLook);
  EXPECT_LT(waits[waits.size() / 2], kLook * 11 / 10);
}

TEST_F(UntrustedClocks, TheStoreIsTheWitnessOfAFollowerThatIsCutOff) {
  follower_.Isolate();
  cluster_.Put("k", "new");
  cluster_.RunFor(10s);
  EXPECT_EQ(follower_.Get("k", When::Recent()), "new");
  EXPECT_EQ(follower_.Get("k", When::Ago(2s)), "new");
  EXPECT_EQ(follower_.Get("k"), "LAGGING");
}

TEST(UntrustedClock, RecentGoesOnWithNoLeaderForFiveSeconds) {
  TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
  TestNode& follower = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.Put("k", "v");
  cluster.CatchUp();
  cluster.leader().Kill();
  cluster.RunFor(2s);
  EXPECT_EQ(follower.Get("k", When::Recent()), "v");
  cluster.RunFor(4s);
  EXPECT_EQ(follower.Get("k", When::Recent()), "LAGGING");
}

TEST(UntrustedClock, RecentGoesOnBehindADeadLeadersLastRecord) {
  TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.Put("k", "v");
  cluster.CatchUp();
  const SimStore::Trap lost(cluster.store(), Creates("log/", leader), Fate::kHoldReply);
  WaitUntilCaught(cluster, lost);
  cluster.RunFor(10ms);
  leader.Kill();
  EXPECT_EQ(follower.Get("k", When::Recent()), "v");
}

// The leader has written "new" to the store, and has not heard back.
class UnconfirmedWrite : public testing::Test {
 protected:
  explicit UnconfirmedWrite(bool leases = false)
      : cluster_({.nodes = 1, .node = {.tuning = {.fan_out = 1}, .trust_clock = leases}}) {}

  void Write(Duration lease = 1s) {
    cluster_.Set("lease", lease);
    cluster_.Put("k", "old");
    cluster_.CatchUp();
    unanswered_.emplace(cluster_.store(), Creates("log/", leader_), Fate::kHoldReply);
    leader_.SubmitAsync(sim::Write(OpKind::kPut, "k", "new"));
    cluster_.RunFor(20ms);
  }

  TestCluster cluster_;
  TestNode& leader_ = cluster_.leader();
  TestNode& follower_ = cluster_.AddNode({.may_lead = false, .trust_clock = false});
  std::optional<SimStore::Trap> unanswered_;
};

class UnconfirmedWriteUnderALease : public UnconfirmedWrite {
 protected:
  UnconfirmedWriteUnderALease() : UnconfirmedWrite(/*leases=*/true) {}
};

TEST_F(UnconfirmedWriteUnderALease, IsShownOnlyOnceThatIsOver) {
  Write();
  leader_.Kill();
  auto read = follower_.GetAsync("k", When::Recent());
  cluster_.RunFor(1s);
  EXPECT_FALSE(read.ready());
  EXPECT_EQ(read.get(), "new");
  cluster_.RunFor(5s);
  EXPECT_EQ(follower_.Get("k", When::Recent()), "LAGGING");
}

TEST_F(UnconfirmedWrite, IsShownOnlyOnceItsLeadersGateIsClosed) {
  Write();
  const std::string claim = ClaimName(cluster_.cluster_id(), EpochOf(leader_) + 1);
  SimStore::Trap held(cluster_.store(), Creates(claim, follower_), Fate::kHold);
  leader_.Kill();
  auto read = follower_.GetAsync("k", When::Recent());
  cluster_.RunFor(2s);
  EXPECT_FALSE(read.ready());
  held.Release();
  EXPECT_EQ(read.get(), "new");
  cluster_.RunFor(5s);
  EXPECT_EQ(follower_.Get("k", When::Recent()), "LAGGING");
}

// A store may show a record that it has not synced, until it has answered a later create.
TEST_F(UnconfirmedWrite, IsNotShownByANodeWhoseCreatesFail) {
  Write();
  const SimStore::Trap failing(cluster_.store(), Creates("", follower_), Fate::kFail);
  leader_.Kill();
  EXPECT_EQ(follower_.Get("k", When::Recent()), "LAGGING");
}

// A later epoch may have gone on without the record.
TEST_F(UnconfirmedWrite, IsNotShownByANodeThatCannotLookPastIt) {
  Write();
  const SimStore::Trap failing(cluster_.store(), {StoreOp::kList, "log/", follower_.name()},
                               Fate::kFail);
  leader_.Kill();
  EXPECT_EQ(follower_.Get("k", When::Recent()), "LAGGING");
}

TEST_F(UnconfirmedWrite, OnceShownIsMissedByNoLatestRead) {
  TestNode& other = cluster_.AddNode({.may_lead = false, .trust_clock = false});
  cluster_.RunFor(5s);
  Write();
  // It hears from the leader, but not from its relay or the store.
  cluster_.Block(follower_, other);
  SimStore::Trap blind(cluster_.store(), {.process = other.name()}, Fate::kHold);
  leader_.FreezeWithClock();
  other.FreezeWithClock();
  ASSERT_EQ(follower_.Get("k", When::Recent()), "new");
  auto read = other.GetAsync("k");
  other.Thaw();
  leader_.Thaw();
  cluster_.RunFor(10ms);
  unanswered_->Release();
  // The leader has been deposed, so only the store can tell of the next one.
  cluster_.RunFor(1s);
  EXPECT_FALSE(read.ready());
  blind.Release();
  EXPECT_EQ(read.get(), "new");
}

TEST_F(UnconfirmedWrite, OfAKilledLeaderLetsRecentBeServedHoweverLongTheLease) {
  Write(1min);
  leader_.Kill();
  EXPECT_THAT(follower_.Get("k", When::Recent()), AnyOf("old", "new"));
}

TEST_F(UnconfirmedWrite, OpenBugHoldsRecentUntilItFailsIfTheLeaseIsLong) {
  Write(5s);
  leader_.Freeze();
  const std::string answer = follower_.Get("k", When::Recent());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, AnyOf("old", "new")), "LAGGING");
}

TEST_F(UnconfirmedWrite, ThatIsAnEpochsFirstRecordLetsRecentBeServed) {
  TestNode& successor = cluster_.AddNode({.trust_clock = false});
  cluster_.Put("k", "v");
  cluster_.CatchUp();
  const std::string next_epoch = fmt::format("log/{:016x}", EpochOf(leader_) + 1);
  const SimStore::Trap first(cluster_.store(), Creates(next_epoch, successor), Fate::kHoldReply);
  leader_.Kill();
  WaitUntilCaught(cluster_, first);
  cluster_.RunFor(20ms);
  successor.Kill();
  EXPECT_EQ(follower_.Get("k", When::Recent()), "v");
}

TEST(HostClockThatFails, IsNoLongerReliedOn) {
  TestCluster cluster({.nodes = 1});
  const Executor::Enter enter(cluster.outside().executor());
  ViewCell views;
  std::optional<Timestamp> reading = cluster.outside().WallTime();
  Freezes freezes(views, [&] { return reading; });
  freezes.CheckHostClock();
  EXPECT_TRUE(freezes.counted());
  reading.reset();
  freezes.CheckHostClock();
  EXPECT_FALSE(freezes.counted());
}

// The follower misses each push, and cannot confirm the last record from the store. So a proof
// waits for the next record, while more replies come than the follower remembers.
TEST(SimulationFindings, ProofIsKeptUntilItsRecordIsApplied) {
  const Tuning tuning{.backlog_bytes = 1, .probes = {.most_uncredited = 2}};
  TestCluster cluster({.nodes = 2, .node = {.tuning = tuning, .trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  const auto miss_a_push = [&] {
    const Timestamp before = leader.view()->applied_ts();
    cluster.WaitUntil([&] { return leader.view()->applied_ts() > before; }, "a record");
    cluster.network().BreakLinks(follower.name());
  };
  cluster.Put("k", "v");
  miss_a_push();
  cluster.RunFor(30ms);
  auto read = follower.GetAsync("k");
  while (!read.ready()) miss_a_push();
  EXPECT_EQ(read.get(), "v");
}

}  // namespace
}  // namespace varve::sim
