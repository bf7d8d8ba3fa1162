// If some node that may lead reaches the store, and most nodes reach it, then within 10 s such a
// node leads, and stays (F5).
#include <set>

#include <gtest/gtest-spi.h>

#include "cluster/context/scout.h"
#include "sim/world/random.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class Partition {
 public:
  // n0 leads. The last `never_lead` nodes may not.
  explicit Partition(size_t nodes, size_t never_lead = 0, uint64_t seed = 1)
      : cluster_({.nodes = 1, .seed = seed}), size_(nodes), may_lead_(nodes - never_lead) {
    while (cluster_.nodes().size() < nodes) {
      cluster_.AddNode({.may_lead = cluster_.nodes().size() < may_lead_});
    }
    cluster_.CatchUp();
    cluster_.RunFor(3s);
  }

  TestCluster& cluster() { return cluster_; }

  // Stalls one direction, which is enough to make a link useless.
  void Block(size_t from, size_t to) {
    if (from == to) return;
    cluster_.Block(cluster_.nodes()[from], cluster_.nodes()[to]);
    cut_.emplace(std::minmax(from, to));
  }

  void Isolate(size_t node) {
    for (size_t other = 0; other < size_; ++other) Block(other, node);
  }

  bool HasSoundNode() const {
    for (size_t node = 0; node < may_lead_; ++node) {
      if (IsSound(node)) return true;
    }
    return false;
  }

  void ExpectSoundNodeLeadsAndStays(Duration within = 10s) {
    cluster_.RunFor(within);
    const int64_t epoch = Epoch();
    for (size_t node = 0; node < size_; ++node) {
      const ViewPtr view = cluster_.nodes()[node].view();
      if (!view->leading || view->leadership->epoch.number != epoch) continue;
      EXPECT_TRUE(IsSound(node)) << "n" << node;
      cluster_.RunFor(40s);
      EXPECT_EQ(Epoch(), epoch);
      return;
    }
    ADD_FAILURE() << "nobody leads";
  }

  int64_t Epoch() {
    int64_t newest = 0;
    for (const TestNode& node : cluster_.nodes()) {
      newest = std::max(newest, node.view()->leadership->epoch.number);
    }
    return newest;
  }

 private:
  bool IsSound(size_t node) const {
    const size_t cuts = std::ranges::count_if(
        cut_, [&](const auto& pair) { return pair.first == node || pair.second == node; });
    return 2 * (size_ - cuts) > size_;
  }

  TestCluster cluster_;
  const size_t size_;
  const size_t may_lead_;
  std::set<std::pair<size_t, size_t>> cut_;
};

TEST(Succession, PassesOverNodesThatAreCutOffToo) {
  for (const size_t nodes : {5, 16}) {
    Partition partition(nodes);
    for (size_t node = 0; 2 * (node + 1) < nodes; ++node) partition.Isolate(node);
    partition.ExpectSoundNodeLeadsAndStays();
  }
}

// No leader has told n4 of the others. Only with it do most reach n1, and each node has just had a
// turn, so none is tried on a guess.
TEST(Succession, CountsANodeThatStartedDuringThePartition) {
  Partition partition(5);
  TestCluster& cluster = partition.cluster();
  for (const char* name : {"n1", "n2", "n3", "n4", "n0"}) cluster.Promote(cluster.node(name));
  cluster.RunFor(3s);
  partition.Isolate(0);
  partition.Isolate(3);
  partition.Block(2, 4);
  cluster.node("n4").Restart();
  partition.ExpectSoundNodeLeadsAndStays();
}

TEST(Survey, IsAnsweredByANodeThatKnowsACallerButHasYetToReadTheStore) {
  TestCluster cluster({.nodes = 2});
  TestNode& starter = cluster.follower();
  starter.Kill();
  const SimStore::Trap unread(cluster.store(), {.process = starter.name()}, Fate::kHold);
  starter.Start();
  const std::unique_ptr<Transport> transport = cluster.network().Listen(cluster.outside());
  const Member target{.name = starter.name(), .peer_address = starter.name()};
  const Member caller{.name = "caller", .peer_address = cluster.outside().name()};
  Scout scout(*transport, caller,
              {.peers = [&] { return std::vector{target}; },
               .on_greeting = [](const Greeting&) { return Stance{}; }});
  TaskScope scope;
  Pending(cluster, Start(scope, scout.Survey())).get();
  EXPECT_EQ(Pending(cluster, Start(scope, scout.AskForSurvey(target))).get(),
            (Reach{{"caller", true}}));
}

TEST(Succession, GoesToAContentFollowerIfNoComplainerMayLead) {
  Partition partition(5, 3);
  for (const size_t node : {2, 3, 4}) partition.Block(node, 0);
  partition.ExpectSoundNodeLeadsAndStays();
}

TEST(Succession, FindsTheOneNodeThatAllReach) {
  Partition partition(16);
  for (size_t from = 0; from < 15; ++from) {
    for (size_t to = 0; to < from; ++to) partition.Block(from, to);
  }
  partition.ExpectSoundNodeLeadsAndStays();
}

// Only n1 is reached by most, and one of those is served by the leader, so it does not complain.
TEST(Succession, GoesBackToAContentFollowerThatHasJustLed) {
  Partition partition(7);
  TestCluster& cluster = partition.cluster();
  for (const size_t node : {1, 2, 3, 4, 5, 6, 0}) cluster.Promote(cluster.nodes()[node]);
  for (const size_t node : {3, 4, 5, 6}) {
    for (size_t other = 0; other < 7; ++other) {
      if (node != 3 || other != 1) partition.Block(node, other);
    }
  }
  partition.ExpectSoundNodeLeadsAndStays();
}

// Only n0 is reached by most. Each other node might be, for all that the first surveys show.
TEST(Succession, GoesBackToANodeThatHasLedBeforeItHasGuessedAtEveryOther) {
  Partition partition(7);
  TestCluster& cluster = partition.cluster();
  cluster.Promote(cluster.node("n5"));
  cluster.RunFor(20s);
  for (const size_t node : {0, 1, 2, 3, 4}) partition.Block(node, 5);
  for (const size_t node : {0, 1, 3, 4}) partition.Block(node, 6);
  for (const size_t node : {0, 2}) partition.Block(node, 1);
  for (const size_t node : {3, 4}) partition.Block(node, 2);
  partition.Block(4, 3);
  partition.ExpectSoundNodeLeadsAndStays(7s);
}

TEST(Succession, ComesToRestIfNoNodeIsReachedByMost) {
  Partition partition(6);
  for (size_t from = 0; from < 6; ++from) {
    for (size_t to = 0; to < from; ++to) {
      if (from / 2 != to / 2) partition.Block(from, to);
    }
  }
  partition.cluster().RunFor(20s);
  const int64_t epoch = partition.Epoch();
  partition.cluster().RunFor(60s);
  EXPECT_LE(partition.Epoch(), epoch + 2);
}

TEST(Succession, HoldsForPartitionsOfAnyShape) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const size_t nodes = random.Between(uint64_t{3}, uint64_t{9});
    Partition partition(nodes, random.Below(nodes / 2 + 1), seed);
    const double density = random.OneOf({0.15, 0.3, 0.45});
    for (size_t from = 0; from < nodes; ++from) {
      for (size_t to = 0; to < nodes; ++to) {
        if (random.Chance(to == 0 ? 0.7 : density)) partition.Block(from, to);
      }
    }
    if (partition.HasSoundNode()) partition.ExpectSoundNodeLeadsAndStays();
  }
}

TEST(Succession, ReplacesAnUnreachableLeaderOnASlowStore) {
  for (const Duration latency : {400ms, 600ms, 1000ms, 2000ms}) {
    SCOPED_TRACE(latency / 1ms);
    Partition partition(3);
    partition.cluster().Set("lease", 4 * latency);
    partition.cluster().store().conditions() = {.least_latency = latency, .most_latency = latency};
    partition.cluster().RunFor(10s);
    partition.Isolate(0);
    partition.ExpectSoundNodeLeadsAndStays(10s + 20 * latency);
  }
}

// Two nodes beside the store are cut off from three in a distant zone.
TEST(Succession, LeavesADistantSuccessorItsTimeThoughNearerNodesCouldWin) {
  for (const Duration delay : {100ms, 180ms, 250ms, 400ms, 700ms}) {
    SCOPED_TRACE(fmt::format("{} ms", delay / 1ms));
    Partition partition(5);
    TestCluster& cluster = partition.cluster();
    for (const size_t far : {2, 3, 4}) {
      cluster.store().SetDelay(cluster.nodes()[far].name(), delay);
      cluster.nodes()[far].Restart();
    }
    cluster.RunFor(30s);
    for (const size_t far : {2, 3, 4}) {
      for (const size_t near : {0, 1}) partition.Block(far, near);
    }
    partition.ExpectSoundNodeLeadsAndStays(delay > 300ms ? 10s + 20 * delay : 10s);
  }
}

TEST(Succession, LeavesANearSuccessorNoMoreTimeForOneOldSlowComplaint) {
  TestCluster cluster({.nodes = 2});
  TestNode& leader = cluster.leader();
  TestNode& heir = cluster.follower();
  cluster.AddNode({.may_lead = false});
  cluster.RunFor(3s);
  SimStore::Trap slow(cluster.store(), Creates("complaints/", heir), Fate::kHold);
  cluster.Block(leader, heir);
  WaitUntilCaught(cluster, slow);
  cluster.Heal();
  cluster.RunFor(850ms);
  slow.Release();
  cluster.RunFor(20s);
  ASSERT_EQ(EpochOf(cluster.leader()), 1);

  const SimStore::Trap claim(cluster.store(), Creates(ClaimName(cluster.cluster_id(), 2), heir),
                             Fate::kHold);
  leader.Isolate();
  WaitUntilCaught(cluster, claim);
  heir.Kill();
  cluster.RunFor(1500ms);
  EXPECT_TRUE(leader.view()->leading);
}

TEST(Succession, LeavesItsTimeToASuccessorThatReadsQuicklyAndCreatesSlowly) {
  TestCluster cluster({.nodes = 2});
  TestNode& leader = cluster.leader();
  TestNode& heir = cluster.follower();
  cluster.AddNode({.may_lead = false});
  cluster.RunFor(3s);
  leader.Isolate();
  const WorldTime limit = cluster.world().now() + 10s + 20 * 650ms;
  while (!heir.view()->leading) {
    ASSERT_LT(cluster.world().now(), limit);
    const SimStore::Trap slow(cluster.store(), Creates("", heir), Fate::kHold);
    cluster.WaitUntil([&] { return !slow.caught().empty() || heir.view()->leading; }, "a create");
    cluster.RunFor(650ms);
  }
}

TEST(Succession, OpenBugTakesTooLongOverTwoChangesOfLeaderOnASlowStore) {
  Partition partition(5, 2);
  TestCluster& cluster = partition.cluster();
  std::deque<TestNode>& nodes = cluster.nodes();
  cluster.store().conditions() = {.least_latency = 300ms, .most_latency = 300ms};
  cluster.RunFor(20s);
  const WorldTime began = cluster.world().now();
  nodes[0].Kill();
  partition.Isolate(1);
  SimStore::Trap outrun(cluster.store(), Creates("log/", nodes[2]), Fate::kHold);
  cluster.WaitUntil([&] { return nodes[1].view()->leading; }, "the wrong node to win");
  outrun.Release();
  cluster.WaitUntil([&] { return nodes[2].view()->leading; }, "a handover", 20s);
  const WorldTime unserved = cluster.world().now() - began;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(unserved, 10s), "unserved");
}

TEST(Succession, ReplacesALeaderWhoseOwnWayToTheStoreIsSlow) {
  for (const size_t nodes : {2, 3}) {
    for (Duration delay = 1100ms; delay <= 2s; delay += 100ms) {
      SCOPED_TRACE(fmt::format("{} nodes, {} ms", nodes, delay / 1ms));
      TestCluster cluster({.nodes = nodes});
      TestNode& slow = cluster.leader();
      TestNode& follower = cluster.follower();
      cluster.Put("k", "v");
      cluster.store().SetDelay(slow.name(), delay);
      cluster.RunFor(10s);
      for (int second = 0; second < 20; ++second, cluster.RunFor(1s)) {
        ASSERT_EQ(follower.Get("k"), "v");
      }
    }
  }
}

TEST(Succession, WaitsNoLongerForALeaderWhoseRecordsLandUnconfirmed) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  const SimStore::Trap lost(cluster.store(), Creates("log/", cluster.leader()), Fate::kHoldReply);
  WaitUntilCaught(cluster, lost);
  const WorldTime began = cluster.world().now();
  follower.Put("k", "v");
  EXPECT_LT(cluster.world().now() - began, 1300ms);
}

TEST(Succession, NorForOneThatGoesOnTakingWrites) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  const int64_t epoch = EpochOf(leader);
  const SimStore::Trap lost(cluster.store(), Creates("log/", leader), Fate::kHoldReply);
  WaitUntilCaught(cluster, lost);
  for (int i = 0; i < 3; ++i) {
    cluster.RunFor(430ms);
    leader.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  }
  EXPECT_GT(EpochOf(follower), epoch);
}

TEST(Succession, ALeaseIsRegainedOnASlowStore) {
  for (const Duration latency : {350ms, 400ms, 450ms, 500ms}) {
    SCOPED_TRACE(latency / 1ms);
    Partition partition(3);
    TestCluster& cluster = partition.cluster();
    cluster.store().conditions() = {.least_latency = latency, .most_latency = latency};
    cluster.leader().Kill();
    cluster.RunFor(30s);
    cluster.nodes()[0].Restart();
    cluster.RunFor(10s);
    const int64_t epoch = partition.Epoch();
    for (int second = 0; second < 20; ++second, cluster.RunFor(1s)) {
      ASSERT_EQ(cluster.nodes()[1].Get("k"), kAbsent);
    }
    EXPECT_EQ(partition.Epoch(), epoch);
  }
}

TEST(Succession, DeletesNothingButComplaints) {
  TestCluster cluster;
  cluster.store().Write("complaints/nested/cluster", Bytes(std::string("another store's")));
  cluster.RunFor(10s);
  EXPECT_THAT(cluster.store().Names("complaints/"), testing::SizeIs(1));
}

}  // namespace
}  // namespace varve::sim
