// The reads of one pipeline share their patience.
#include "base/limits.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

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

TEST_F(ReadBacklog, ThatWaitedInVainLetsAScanOfMemoryTakeSeveralTurns) {
  TestClient client = cluster_.AddNode().Connect();
  for (int i = 0; i < 200; ++i) cluster_.Put(fmt::format("memory/{}", i), std::string(3000, 'm'));
  SimStore::Trap stuck(cluster_.store(), {StoreOp::kGet, "blobs/"}, Fate::kHold);
  auto answers = Send(client);
  cluster_.RunFor(kRequestTimeout + 700ms);
  // It is opened once the reads before it have used up the patience.
  const Result<Page> page = client.Range(cluster_.Put("now", "") + 500ms,
                                         {.range = {.lower = Bound{"memory/"}}, .limit = 200});
  ASSERT_EQ(Outcome(page), "OK");
  EXPECT_EQ(page->rows.size(), 200);
  EXPECT_EQ(answers.back().get(), "UNAVAILABLE");
}

TEST_F(ReadBacklog, IsNotFailedForItsLength) {
  TestClient client = cluster_.AddNode().Connect();
  SetStoreLatency(cluster_, 400ms);
  for (auto& answer : Send(client)) EXPECT_EQ(answer.get(), value_);
}

}  // namespace
}  // namespace varve::sim
