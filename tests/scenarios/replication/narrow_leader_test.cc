// The leader's link carries less than its clients offer.
#include "base/counter.h"
#include "base/limits.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::Key;

// A leader with two relays, whose link narrows under a flood of about 3 MB a second.
class NarrowLink : public testing::Test {
 protected:
  explicit NarrowLink(uint64_t seed = 1)
      : cluster_({.nodes = 7, .node = {.tuning = {.fan_out = 2}}, .seed = seed}) {
    crowd_.Offer(3000, 2s);
  }

  // Gives what became of the crowd's writes, beside bursts that no node may shed early.
  Crowd::Tally Flood(int bulk_rows) {
    const Epoch epoch = cluster_.leader().view()->leadership->epoch;
    const int64_t pin = cluster_.Pin(cluster_.Put("pinned", "row"));
    TestClient bulk = cluster_.follower().Connect();
    std::vector<Pending<Result<Receipt>>> burst;
    Crowd::Tally tally;
    for (int second = 0; second < 10; ++second) {
      for (int i = 0; i < bulk_rows; ++i) burst.push_back(bulk.SubmitAsync(Row(i)));
      auto renewal = cluster_.follower().SubmitAsync(RenewPin{.id = pin, .lifetime = 1min});
      auto read = cluster_.follower(1).GetAsync("pinned");
      for (const auto& [outcome, count] : crowd_.Offer(3000, 1s).outcomes) {
        tally.outcomes[outcome] += count;
      }
      EXPECT_TRUE(second < 2 || (renewal.ready() && read.ready())) << second;
      if (renewal.ready()) EXPECT_EQ(Outcome(renewal.get()), "OK");
    }
    for (auto& answer : burst) {
      if (answer.ready()) ++tally.outcomes[Outcome(answer.get())];
    }
    EXPECT_EQ(cluster_.leader().view()->leadership->epoch, epoch);
    return tally;
  }

  TestCluster cluster_;
  Crowd crowd_{cluster_};
};

TEST_F(NarrowLink, IntoTheLeaderCarriesWhatItCanAndPassesProbes) {
  cluster_.network().NarrowInto(cluster_.leader().name(), 1'000'000);
  Crowd::Tally tally = Flood(1000);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK"), Key("OVERLOADED")));
  EXPECT_GT(tally.outcomes["OK"], 10 * 800);
}

TEST_F(NarrowLink, OutOfTheLeaderSlowsWritersBehindRelays) {
  cluster_.network().NarrowOutOf(cluster_.leader().name(), 3'000'000);
  Crowd::Tally tally = Flood(0);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK"), Key("OVERLOADED")));
  EXPECT_GT(tally.outcomes["OK"], 10 * 1000);
}

TEST_F(NarrowLink, LeavesNoFollowerBehindANewLeader) {
  TestNode& heir = cluster_.follower(3);
  cluster_.network().NarrowInto(heir.name(), 60'000);
  cluster_.network().NarrowOutOf(heir.name(), 60'000);
  std::ignore = cluster_.leader().SubmitAsync(HandOver{heir.name()});
  Duration worst{};
  for (int tick = 0; tick < 200; ++tick) {
    crowd_.Offer(3000, 100ms);
    for (TestNode& node : cluster_.nodes()) {
      worst = std::max(worst, node.view()->Unvouched(node.process().Now()));
    }
  }
  EXPECT_LE(worst, kMaxLag);
}

// The link carries eight copies of the log, and there are 15 followers.
TEST(NarrowLeader, FeedsFewFollowersForAsLongAsTheLogIsHeavy) {
  TestCluster cluster({.nodes = 16});
  Crowd crowd(cluster);
  const auto total = [](std::string_view name) {
    return static_cast<double>((*std::ranges::find(Counter::All(), name, &Counter::name))->total());
  };
  Crowd::Tally tally;
  const auto copies_at = [&](int per_second) {
    const double pushed = total("pushed_bytes");
    const double logged = total("log_written_bytes");
    tally = crowd.Offer(per_second, 3s);
    return (total("pushed_bytes") - pushed) / (total("log_written_bytes") - logged);
  };
  cluster.network().NarrowOutOf(cluster.leader().name(), 8'000'000);
  EXPECT_GT(copies_at(200), 15);
  copies_at(1000);
  for (int round = 0; round < 3; ++round) {
    EXPECT_LT(copies_at(1000), 4.1);
    EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
    EXPECT_LT(tally.longest, 30ms);
  }
  copies_at(200);
  EXPECT_GT(copies_at(200), 15);
}

// The leader's own writers are held back by no link, so its pushes queue for many seconds.
TEST(NarrowLeader, LeavesLatestReadsExactOnEveryFollower) {
  for (const bool trust_clock : {false, true}) {
    TestCluster cluster({.nodes = 4, .node = {.trust_clock = trust_clock}});
    TestNode& leader = cluster.leader();
    cluster.network().NarrowOutOf(leader.name(), 60'000);
    TestClient bulk = leader.Connect();
    for (int i = 0; i < 1000; ++i) std::ignore = bulk.SubmitAsync(Row(i));
    for (int round = 0; round < 20; ++round) {
      const std::string value = std::to_string(round);
      cluster.Put("last", value);
      std::vector<Pending<std::string>> reads;
      for (TestNode& node : cluster.nodes()) reads.push_back(node.GetAsync("last"));
      for (auto& read : reads) ASSERT_EQ(read.get(), value);
      cluster.RunFor(300ms);
    }
    EXPECT_GT(cluster.times_reached("upstream.proof_overtook_probes"), 0);
  }
}

// It wakes with a lease that its clock has not used up, and a question from after its successor.
TEST(NarrowLeader, ThatWasFrozenAndDeposedVouchesForNobody) {
  TestCluster cluster({.node = {.trust_clock = false}});
  TestNode& old_leader = cluster.leader();
  TestNode& behind = cluster.follower(0);
  TestNode& heir = cluster.follower(1);
  cluster.Put("k", "old");
  cluster.CatchUp();
  behind.CutOffFromStore();
  old_leader.FreezeWithClock();
  cluster.WaitUntil([&] { return heir.view()->leading; }, "a successor");
  heir.Put("k", "new");
  auto read = behind.GetAsync("k");
  const SimStore::Trap unaware(cluster.store(), {.process = old_leader.name()}, Fate::kHold);
  old_leader.Thaw();
  EXPECT_EQ(read.get(), "LAGGING");
}

// The seed decides, among other things, whether the crowd's followers are behind relays.
class SeededNarrowLink : public testing::WithParamInterface<uint64_t>, public NarrowLink {
 protected:
  SeededNarrowLink() : NarrowLink(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededNarrowLink, testing::Range<uint64_t>(1, 7));

TEST_P(SeededNarrowLink, LeavesTheLeadersOwnWritersAFairShare) {
  TestClient bulk = cluster_.leader().Connect();
  cluster_.network().NarrowOutOf(cluster_.leader().name(), 3'000'000);
  SetStoreLatency(cluster_, 20ms);
  std::list<Pending<Result<Receipt>>> answers;
  for (int second = 0; second < 8; ++second) {
    int own = 0;
    int others = 0;
    for (int round = 0; round < 10; ++round) {
      while (answers.size() < 500) answers.push_back(bulk.SubmitAsync(Row(round)));
      others += crowd_.Offer(3000, 100ms).outcomes["OK"];
      for (; !answers.empty() && answers.front().ready(); answers.pop_front()) {
        own += answers.front().get().ok() ? 1 : 0;
      }
    }
    if (second < 2) continue;
    EXPECT_GT(own, others / 6) << "less than the average follower, in second " << second;
    EXPECT_GT(others, 1000) << second;
  }
}

// What it asks the leader for again queues on its own link, which keeps it behind every relay.
// The parameter says whether it can read the log from the store meanwhile.
class ChildThatLeftItsRelay : public testing::WithParamInterface<bool>, public NarrowLink {};

INSTANTIATE_TEST_SUITE_P(HasStore, ChildThatLeftItsRelay, testing::Bool());

TEST_P(ChildThatLeftItsRelay, JoinsOneThatIsAhead) {
  TestNode& leader = cluster_.leader();
  TestNode& child = cluster_.follower(5);
  if (!GetParam()) child.CutOffFromStore();
  const uint64_t changeovers = cluster_.times_reached("feed.relayed");
  cluster_.network().NarrowOutOf(leader.name(), 3'000'000);
  for (TestNode& node : cluster_.nodes()) {
    if (&node != &leader) cluster_.Block(node, child);
  }
  for (int tick = 0; tick < 300 && cluster_.times_reached("feed.relay_late") == 0; ++tick) {
    crowd_.Offer(3000, kTick);
  }
  ASSERT_EQ(cluster_.times_reached("feed.relay_late"), 1);
  cluster_.network().Heal();
  for (int second = 0; second < 10 && cluster_.times_reached("feed.relayed") == changeovers;
       ++second) {
    crowd_.Offer(3000, 1s);
  }
  EXPECT_EQ(cluster_.times_reached("feed.relayed"), changeovers + 1);
}

// Each read makes the children probe, so some replies leave just after a large record.
TEST(NarrowLeader, KeepsChildrenWithTheirRelaysBehindALargeRecord) {
  TestCluster cluster({.nodes = 7, .node = {.tuning = {.fan_out = 2}}});
  cluster.RunFor(2s);
  cluster.network().NarrowOutOf(cluster.leader().name(), 3'000'000);
  for (int round = 0; round < 5; ++round) {
    Commit large;
    for (int i = 0; i < 400; ++i)
      large.ops.push_back({OpKind::kPut, fmt::format("k{}", i), Bytes(std::string(1000, 'v'))});
    auto write = cluster.leader().SubmitAsync(large);
    while (!write.ready()) {
      for (TestNode& node : cluster.nodes()) std::ignore = node.GetAsync("k");
      cluster.RunFor(500us);
    }
    for (TestNode& node : cluster.nodes()) std::ignore = node.GetAsync("k");
    cluster.RunFor(1s);
  }
  EXPECT_EQ(cluster.times_reached("feed.relay_late"), 0);
}

// The link carries about 1,450 rows a second.
TEST_F(NarrowLink, IsNotCloggedByABulkWriterAtTheLeader) {
  cluster_.network().NarrowOutOf(cluster_.leader().name(), 3'000'000);
  SetStoreLatency(cluster_, 20ms);
  TestClient bulk = cluster_.leader().Connect();
  std::list<Pending<Result<Receipt>>> answers;
  for (int second = 0; second < 6; ++second) {
    int own = 0;
    Duration longest{};
    for (int round = 0; round < 100; ++round) {
      while (answers.size() < 300) answers.push_back(bulk.SubmitAsync(Row(round)));
      longest = std::max(longest, crowd_.Offer(100, kTick).longest);
      for (; !answers.empty() && answers.front().ready(); answers.pop_front()) {
        own += answers.front().get().ok() ? 1 : 0;
      }
    }
    if (second < 2) continue;
    EXPECT_GT(own, 800) << second;
    EXPECT_LT(longest, 250ms) << second;
  }
}

// The stall puts off shedding, so the oldest write that is held is always about to expire.
TEST_F(NarrowLink, CarriesNoWritesThatWouldArriveTooLate) {
  cluster_.network().NarrowInto(cluster_.leader().name(), 300'000);
  crowd_.Offer(3000, 500ms);
  cluster_.store().SetStalled(true);
  crowd_.Offer(3000, 2s);
  cluster_.store().SetStalled(false);
  for (int second = 0; second < 6; ++second) {
    EXPECT_GT(crowd_.Offer(3000, 1s).outcomes["OK"], 150) << second;
  }
}

// How long the leader takes over a long pipeline, while its pushes to some followers stall.
Duration TimeWithStalledPushes(size_t stalled) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestClient client = leader.Connect();
  leader.Put("before", "the stall");
  for (size_t i = 0; i < stalled; ++i) cluster.Block(leader, cluster.follower(i));
  cluster.RunFor(400ms);
  const Timestamp began = leader.Put("first", "row");
  std::vector<Pending<Result<Receipt>>> answers;
  answers.reserve(200);
  for (int i = 0; i < 200; ++i) answers.push_back(client.SubmitAsync(Row(i)));
  return answers.back().get()->ts - began;
}

TEST(WriterAtTheLeader, IsSlowedByMostFollowersAndNeverByOne) {
  EXPECT_LT(TimeWithStalledPushes(1), 20ms);
  EXPECT_GT(TimeWithStalledPushes(2), 50ms);
}

}  // namespace
}  // namespace varve::sim
