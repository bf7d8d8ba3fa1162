// Clients that keep sending whatever becomes of their earlier requests.
#include <list>
#include <map>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/limits.h"
#include "session/pipeline_depth.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr Duration kTick = 10ms;

void SetStoreLatency(TestCluster& cluster, Duration latency) {
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = latency;
}

Commit Row(int number) {
  return Write(OpKind::kPut, fmt::format("k{}", number % 100), std::string(1000, 'v'));
}

// Sends writes at a set rate, over 20 connections to each follower.
class Crowd {
 public:
  struct Tally {
    std::map<std::string, int> outcomes;
    Duration longest{};
  };

  explicit Crowd(TestCluster& cluster) : cluster_(cluster) {
    for (size_t i = 0; i < 40; ++i) clients_.push_back(cluster.follower(i % 2).Connect());
  }

  // Gives the answers that came meanwhile.
  Tally Offer(int per_second, Duration length) {
    Tally tally;
    for (const Duration end = now_ + length; now_ < end; now_ += kTick) {
      for (int i = 0; i < per_second * kTick / 1s; ++i, ++sent_) {
        waiting_.emplace_back(now_, clients_[sent_ % clients_.size()].SubmitAsync(Row(sent_)));
      }
      cluster_.RunFor(kTick);
      waiting_.remove_if([&](auto& write) {
        if (!write.second.ready()) return false;
        ++tally.outcomes[Outcome(write.second.get())];
        tally.longest = std::max(tally.longest, now_ - write.first);
        return true;
      });
    }
    return tally;
  }

 private:
  TestCluster& cluster_;
  std::deque<TestClient> clients_;
  std::list<std::pair<Duration, Pending<Result<Receipt>>>> waiting_;
  Duration now_{};
  int sent_ = 0;
};

// Its log takes about 700 rows a second.
class Overload : public testing::Test {
 protected:
  Overload() { SetStoreLatency(cluster_, 40ms); }

  TestCluster cluster_{{.node = {.tuning = {.record_bytes = 8 * kKiB}}}};
  Crowd crowd_{cluster_};
};

TEST_F(Overload, TheExcessIsRefusedEarlyAndTheRestCommits) {
  crowd_.Offer(1500, 5s);
  Crowd::Tally tally = crowd_.Offer(1500, 5s);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK"), Key("OVERLOADED")));
  EXPECT_GT(tally.outcomes["OK"], 5 * 600);
  EXPECT_LT(tally.longest, 1s);

  crowd_.Offer(400, 1s);
  tally = crowd_.Offer(400, 2s);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
  EXPECT_LT(tally.longest, 100ms);
  crowd_.Offer(0, 1s);
  cluster_.ExpectMatchesOracle();
}

TEST_F(Overload, PinsAndWritersThatWaitForTheirAnswersAreNotRefused) {
  crowd_.Offer(1500, 5s);
  TestClient patient = cluster_.follower().Connect();
  for (int round = 0; round < 4; ++round) {
    std::vector<Pending<Result<Receipt>>> answers;
    answers.reserve(51);
    for (int i = 0; i < 50; ++i) answers.push_back(patient.SubmitAsync(Row(i)));
    answers.push_back(cluster_.follower().SubmitAsync(
        AddPin{.ts = cluster_.follower().view()->applied_ts(), .lifetime = 1min}));
    EXPECT_GT(crowd_.Offer(1500, 1s).outcomes["OVERLOADED"], 0);
    for (auto& answer : answers) ASSERT_EQ(Outcome(answer.get()), "OK");
  }
}

TEST_F(Overload, ADeepPipelineIsOnlySlowed) {
  TestClient client = cluster_.follower().Connect();
  std::list<Pending<Result<Receipt>>> answers;
  for (int i = 0; i < 6000; ++i) {
    answers.push_back(client.SubmitAsync(Row(i)));
    if (answers.size() < 1000) continue;
    ASSERT_EQ(Outcome(answers.front().get()), "OK");
    answers.pop_front();
  }
  EXPECT_GT(cluster_.times_reached("forwarder.window_full"), 0);
}

// Its writes wait about 2.4 s, so the stall leaves them little time, but enough.
TEST_F(Overload, AVeryDeepPipelineIsOnlySlowedByAShortStall) {
  TestClient client = cluster_.follower().Connect();
  std::list<Pending<Result<Receipt>>> answers;
  for (int i = 0; i < 9000; ++i) {
    answers.push_back(client.SubmitAsync(Row(i)));
    if (i == 5000) {
      cluster_.store().SetStalled(true);
      cluster_.RunFor(300ms);
      cluster_.store().SetStalled(false);
    }
    if (answers.size() < 1700) continue;
    ASSERT_EQ(Outcome(answers.front().get()), "OK") << i;
    answers.pop_front();
  }
}

// Their evidence is older than the newest checkpoint by the time they are sent.
TEST_F(Overload, ConditionalWritesThatWaitThroughPickupsStayInTheWindow) {
  cluster_.Set("checkpoint-interval", 300ms);
  TestClient client = cluster_.follower().Connect();
  std::list<Pending<Result<Receipt>>> answers;
  for (int i = 0; i < 6000; ++i) {
    Commit row = Row(i);
    row.token = std::to_string(i);
    answers.push_back(client.SubmitAsync(row));
    if (answers.size() < 1500) continue;
    ASSERT_EQ(Outcome(answers.front().get()), "OK");
    answers.pop_front();
    if (i < 4000 || i % 500 != 0) continue;
    const WorldTime began = cluster_.world().now();
    cluster_.leader().Put("k", "v");
    EXPECT_LT(cluster_.world().now() - began, 250ms);
  }
}

TEST_F(Overload, TheBacklogOfAFailoverIsServed) {
  crowd_.Offer(500, 1s);
  cluster_.leader().Freeze();
  EXPECT_THAT(crowd_.Offer(500, 10s).outcomes, ElementsAre(Key("OK")));
}

TEST_F(Overload, TheBacklogOfAStalledStoreIsServed) {
  crowd_.Offer(500, 1s);
  cluster_.store().SetStalled(true);
  Crowd::Tally tally = crowd_.Offer(500, 2s);
  cluster_.store().SetStalled(false);
  tally.outcomes.merge(crowd_.Offer(500, 10s).outcomes);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
}

TEST_F(Overload, TheBacklogOfTwoSlowSecondsIsServed) {
  crowd_.Offer(500, 1s);
  SetStoreLatency(cluster_, 120ms);
  Crowd::Tally tally = crowd_.Offer(500, 2s);
  SetStoreLatency(cluster_, 40ms);
  tally.outcomes.merge(crowd_.Offer(500, 10s).outcomes);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
}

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

TEST_F(NarrowLink, OpenBugLeavesAFollowerBehindANewLeader) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst, kMaxLag), "worst");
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

TestNode& AddNarrowNode(TestCluster& cluster, uint64_t bytes_per_second) {
  TestNode& node = cluster.AddNode();
  cluster.CatchUp();
  cluster.network().NarrowInto(node.name(), bytes_per_second);
  return node;
}

// The others' writes outrun its link, so it must take the records from the store.
TEST(NarrowFollower, StaysCurrentAfterHandingOverAFlood) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& old_leader = cluster.leader();
  crowd.Offer(3000, 1s);
  cluster.network().NarrowInto(old_leader.name(), 1'000'000);
  cluster.Promote(cluster.follower());
  for (int round = 0; round < 6; ++round) {
    auto write = old_leader.SubmitAsync(Write(OpKind::kPut, "own", "row"));
    auto read = old_leader.GetAsync("absent");
    crowd.Offer(3000, 1500ms);
    ASSERT_TRUE(write.ready() && read.ready()) << round;
    EXPECT_EQ(Outcome(write.get()), "OK");
    EXPECT_EQ(read.get(), kAbsent);
  }
}

TEST(NarrowFollower, WithNoStoreIsPushedEveryRecordInTheEnd) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 1'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(3000, 1s);
  crowd.Offer(0, 4s);
  cluster.Put("last", "row");
  EXPECT_EQ(narrow.Get("last"), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

TEST(NarrowFollower, WithNoStoreIsNeverStaleWhenWithheldRecordsLeaveTheBacklog) {
  TestCluster cluster({.node = {.tuning = {.backlog_bytes = 256 * kKiB}}});
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 1'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(3000, 1s);
  cluster.Put("last", "row");
  crowd.Offer(0, 1s);
  EXPECT_EQ(narrow.Get("last"), "LAGGING");
  const Epoch epoch = cluster.leader().view()->leadership->epoch;
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(narrow.Get("last"), "row");
  EXPECT_EQ(cluster.leader().view()->leadership->epoch, epoch);
}

TEST(NarrowFollower, IsNotMisledByLullsAndRepliesThatOvertakeRecords) {
  TestCluster cluster({.node = {.tuning = {.probes_for_lulls = 1}}});
  Crowd crowd(cluster);
  AddNarrowNode(cluster, 1'000'000);
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 200; ++i) {
    crowd.Offer(5000, kTick);
    const std::string key = fmt::format("new{}", i);
    cluster.Put(key, "row");
    for (TestNode& node : cluster.nodes()) reads.push_back(node.GetAsync(key));
  }
  for (auto& read : reads) ASSERT_EQ(read.get(), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
  EXPECT_GT(cluster.times_reached("lulls.began"), 0);
  EXPECT_EQ(cluster.times_reached("follower.complained"), 0);
}

// Its link has only a little room to spare.
TEST(NarrowFollower, WithNoStoreCatchesUpDuringAFloodAfterABurst) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 4'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(6000, 500ms);
  crowd.Offer(3000, 5s);
  cluster.Put("last", "row");
  auto read = narrow.GetAsync("last");
  crowd.Offer(3000, 50ms);
  ASSERT_TRUE(read.ready());
  EXPECT_EQ(read.get(), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

TEST(NarrowFollower, ThatRelaysLeavesNoGapInAChildWithNoStore) {
  const NodeOptions options{.tuning = {.fan_out = 3}};
  TestCluster cluster({.nodes = 4, .node = options});
  Crowd crowd(cluster);
  TestNode& child = cluster.AddNode(options);
  cluster.RunFor(2s);
  ASSERT_EQ(cluster.times_reached("feed.relayed"), 1);
  child.CutOffFromStore();
  for (size_t i = 0; i < 3; ++i) {
    cluster.network().NarrowInto(cluster.follower(i).name(), 1'000'000);
    crowd.Offer(3000, 2s);
    const std::string key = fmt::format("new{}", i);
    cluster.Put(key, "row");
    EXPECT_EQ(child.Get(key), "row");
    cluster.network().NarrowInto(cluster.follower(i).name(), 1'000'000'000);
    crowd.Offer(0, 2s);
  }
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

// Its link stays up, since it still hears the leader. The first writes fill its window.
TEST(HeldWrites, GetNoLeaderOnAFollowerThatTheLeaderCannotHear) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  TestClient client = node.Connect();
  cluster.Block(node, cluster.leader());
  std::vector<Pending<Result<Receipt>>> answers;
  answers.reserve(200);
  for (int i = 0; i < 200; ++i) answers.push_back(client.SubmitAsync(Row(i)));
  std::map<std::string, int> outcomes;
  for (auto& answer : answers) ++outcomes[Outcome(answer.get())];
  EXPECT_THAT(outcomes, ElementsAre(Key("NOLEADER"), Key("UNKNOWN")));
}

TEST_F(Overload, HeldWritesGetNoLeaderWhileTheStoreIsStopped) {
  crowd_.Offer(500, 1s);
  cluster_.store().SetStalled(true);
  Crowd::Tally tally = crowd_.Offer(500, 6s);
  EXPECT_GT(tally.outcomes["NOLEADER"], 0);
  EXPECT_EQ(tally.outcomes["OVERLOADED"], 0);
}

// Each of these has 700 ms left when its upload ends, and needs 400.
TEST(SlowUploads, AreNotPassedOverForNobody) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  cluster.network().conditions().least_latency = cluster.network().conditions().most_latency =
      200ms;
  for (int i = 0; i < 5; ++i) node.Put("k", "v");

  std::deque<Pause> uploads;
  std::vector<Pending<Result<Receipt>>> answers;
  const auto begin_one = [&](Duration gap) {
    uploads.emplace_back("write.uploaded");
    answers.push_back(node.SubmitAsync(Write(OpKind::kPut, "k", Large('x'))));
    cluster.RunFor(gap);
  };
  begin_one(800ms);
  for (int i = 0; i < 4; ++i) begin_one(550ms);
  uploads.pop_front();
  for (int i = 0; i < 10; ++i) {
    uploads.pop_front();
    begin_one(550ms);
  }
  EXPECT_EQ(Outcome(answers[0].get()), "OVERLOADED");
  for (int i = 1; i <= 10; ++i) EXPECT_EQ(Outcome(answers[i].get()), "OK") << i;
}

TEST(PipelineDepth, IsNotDeepenedByAWriteThatItsClientGaveUp) {
  const Instant start;
  PipelineDepth depth;
  depth.Add(start, start + 1s);
  depth.Add(start + 2s, Instant::max());
  EXPECT_FALSE(depth.surplus());
  depth.Add(start + 3s, Instant::max());
  EXPECT_TRUE(depth.surplus());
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

TEST(DistantStore, IsNotOverload) {
  TestCluster cluster;
  Crowd crowd(cluster);
  crowd.Offer(1000, 1s);
  SetStoreLatency(cluster, 400ms);
  const Crowd::Tally tally = crowd.Offer(1000, 6s);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
  EXPECT_LT(tally.longest, 1s);
}

Task<> NoteHeld(const ReadBudget& budget, size_t& held) {
  held = budget.held();
  co_return;
}

TEST(ColdLookups, OpenBugChargesThemToNoBudget) {
  TestCluster cluster({.nodes = 1});
  for (int row = 0; row < 100; ++row) cluster.Put(Shipment(row), "v");
  cluster.Cycle();
  TestNode& cold = cluster.AddNode();
  cluster.CatchUp();
  const SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/", cold.name()}, Fate::kHold);
  TestClient client = cold.Connect();
  for (int row = 0; row < 4000; ++row) {
    std::ignore = client.SubmitAsync(Write(OpKind::kUpdate, Shipment(row % 100), "v"));
  }
  WaitUntilCaught(cluster, slow);
  size_t held = SIZE_MAX;
  cold.Serve([&held](Gateway& /*gateway*/, ReadBudget& budget) { return NoteHeld(budget, held); });
  cluster.WaitUntil([&] { return held != SIZE_MAX; }, "the budget");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(held, 0), "held");
}

TEST(ColdLookups, DelayOnlyTheirOwnConnection) {
  TestCluster cluster;
  for (int i = 0; i < 100; ++i) ASSERT_EQ(Outcome(cluster.leader().Submit(Row(i))), "OK");
  cluster.Cycle();
  RestartAll(cluster);
  const SimStore::Trap stuck(cluster.store(), {StoreOp::kGet, "tables/"}, Fate::kHold);
  TestClient cold = cluster.follower().Connect();
  std::vector<Pending<Result<Receipt>>> answers;
  for (int round = 0; round < 100; ++round) {
    Commit update = Row(round);
    update.ops[0].kind = OpKind::kUpdate;
    answers.push_back(cold.SubmitAsync(update));
    for (int i = 0; i < 10; ++i) answers.push_back(cold.SubmitAsync(Row(i)));
    cluster.RunFor(100ms);

    const WorldTime began = cluster.world().now();
    ASSERT_EQ(Outcome(cluster.follower().Submit(Row(0))), "OK") << round;
    ASSERT_LT(cluster.world().now() - began, 100ms) << round;
  }
  EXPECT_GT(cluster.times_reached("admission.looked_again"), 0);
}

// A node with nothing cached, and a pipeline of reads to it.
class ReadBacklog : public testing::Test {
 protected:
  static constexpr int kRows = 40;

  ReadBacklog() {
    for (int i = 0; i < kRows; ++i) cluster_.Put(std::to_string(i), value_);
    cluster_.Cycle();
  }

  std::vector<Pending<std::string>> Send(TestClient& client) {
    std::vector<Pending<std::string>> answers;
    answers.reserve(kRows);
    for (int i = 0; i < kRows; ++i) answers.push_back(client.GetAsync(std::to_string(i)));
    return answers;
  }

  const std::string value_ = std::string(100'000, 'v');
  TestCluster cluster_;
};

TEST_F(ReadBacklog, FailsTogetherAndTheNextReadGetsItsFullTime) {
  TestClient client = cluster_.AddNode().Connect();
  cluster_.Put("in memory", "here");
  SimStore::Trap stuck(cluster_.store(), {StoreOp::kGet, "blobs/"}, Fate::kHold);
  auto answers = Send(client);
  auto at_hand = client.GetAsync("in memory");
  cluster_.RunFor(kRequestTimeout + 1500ms);
  ASSERT_TRUE(at_hand.ready());
  EXPECT_EQ(at_hand.get(), "here");
  for (auto& answer : answers) EXPECT_EQ(answer.get(), "UNAVAILABLE");

  auto next = client.GetAsync("7");
  cluster_.RunFor(3s);
  stuck.Release();
  EXPECT_EQ(next.get(), value_);
}

TEST_F(ReadBacklog, ThatWaitedInVainToCatchUpMayStillFetch) {
  TestNode& node = cluster_.AddNode();
  TestClient client = node.Connect();
  const Timestamp ts = cluster_.Put("in memory", "here");
  cluster_.CatchUp();
  cluster_.Block(node, cluster_.leader());
  cluster_.RunFor(10ms);
  auto answers = Send(client);
  auto past = client.GetAsync("7", ts);
  for (auto& answer : answers) EXPECT_EQ(answer.get(), "LAGGING");
  EXPECT_EQ(past.get(), value_);
}

TEST_F(ReadBacklog, IsForgottenByAReadThatFirstWaitsForItsTimestamp) {
  cluster_.Put("other", value_);
  cluster_.Cycle();
  TestClient client = cluster_.AddNode().Connect();
  SimStore::Trap stuck(cluster_.store(), {StoreOp::kGet, "blobs/"}, Fate::kHold);
  auto answers = Send(client);
  cluster_.RunFor(kRequestTimeout + 700ms);
  auto later = client.GetAsync("other", cluster_.Put("now", "") + 1800ms);
  cluster_.RunFor(800ms);
  ASSERT_TRUE(answers.back().ready());
  ASSERT_EQ(answers.back().get(), "UNAVAILABLE");
  stuck.Release();
  EXPECT_EQ(later.get().substr(0, 20), value_.substr(0, 20));
}

TEST_F(ReadBacklog, IsNotFailedForItsLength) {
  TestClient client = cluster_.AddNode().Connect();
  SetStoreLatency(cluster_, 400ms);
  for (auto& answer : Send(client)) EXPECT_EQ(answer.get(), value_);
}

}  // namespace
}  // namespace varve::sim
