// More writes are offered than the log can take: which are slowed, and which refused.
#include "session/pipeline_depth.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::Key;

// Its log takes about 700 rows a second.
class Overload : public testing::Test {
 protected:
  Overload() { SetStoreLatency(cluster_, 40ms); }

  TestCluster cluster_{{.node = {.tuning = {.record_bytes = 8 * kKiB, .records_in_flight = 4}}}};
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

TEST_F(Overload, ABacklogThatTheNewLeaderIsTooBusyForDoesNotGetNoLeader) {
  crowd_.Offer(2000, 2s);
  cluster_.leader().Kill();
  crowd_.Offer(2000, 2500ms);
  Crowd::Tally tally = crowd_.Offer(2000, 4s);
  EXPECT_GT(tally.outcomes["OK"], 0);
  EXPECT_GT(tally.outcomes["OVERLOADED"], 0);
  EXPECT_EQ(tally.outcomes["NOLEADER"], 0);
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

TEST(DistantStore, IsNotOverload) {
  TestCluster cluster;
  Crowd crowd(cluster);
  crowd.Offer(1000, 1s);
  SetStoreLatency(cluster, 400ms);
  const Crowd::Tally tally = crowd.Offer(1000, 6s);
  EXPECT_THAT(tally.outcomes, ElementsAre(Key("OK")));
  // Its record is followed by a look at the gate.
  EXPECT_LT(tally.longest, 1s + 400ms);
}

}  // namespace
}  // namespace varve::sim
