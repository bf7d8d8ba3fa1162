// A connection's reads are all under way at once, and still take effect in order (W5).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class PipelinedReads : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 100; ++i) cluster_.Put(Shipment(i), Large(static_cast<char>('0' + i % 50)));
    cluster_.Put("cold", Large('c'));
    cluster_.Put("hot", "0");
    cluster_.CatchUp();
  }

  StoreFilter Fetches(size_t limit = SIZE_MAX) {
    return {StoreOp::kGet, "blobs/", node_.name(), limit};
  }

  TestCluster cluster_{{.settings = kShortRetention, .node = {.cache_bytes = 1}}};
  TestNode& node_ = cluster_.follower();
  TestClient client_ = node_.Connect();
};

TEST_F(PipelinedReads, FetchSideBySideWhateverTheirTimestamps) {
  cluster_.RunFor(2s);
  const Timestamp now = node_.Now();
  const std::array<When, 4> whens = {When::Latest(), When::At(now), When::Recent(), When::Ago(1s)};
  SimStore::Trap fetches(cluster_.store(), Fetches(), Fate::kHold);
  std::vector<Pending<std::string>> reads;
  reads.reserve(100);
  for (int i = 0; i < 100; ++i) reads.push_back(client_.GetAsync(Shipment(i), whens.at(i % 4)));
  cluster_.RunFor(1s);
  EXPECT_EQ(fetches.caught().size(), 100);

  fetches.Release();
  for (int i = 0; i < 100; ++i) EXPECT_EQ(reads[i].get(), Large(static_cast<char>('0' + i % 50)));
}

TEST_F(PipelinedReads, HaveTheirFullTimeFromTheirTurn) {
  SimStore::Trap first_fetch(cluster_.store(), Fetches(1), Fate::kHold);
  auto first = client_.GetAsync(Shipment(0));
  WaitUntilCaught(cluster_, first_fetch);
  SimStore::Trap second_fetch(cluster_.store(), Fetches(1), Fate::kHold);
  auto second = client_.GetAsync("cold");
  WaitUntilCaught(cluster_, second_fetch);
  cluster_.RunFor(3s);
  first_fetch.Release();
  cluster_.RunFor(3s);
  second_fetch.Release();

  EXPECT_EQ(first.get(), Large('0'));
  EXPECT_EQ(second.get(), Large('c'));
}

TEST_F(PipelinedReads, HoldUpALaterWriteOnlyUntilTheyAreFetched) {
  SimStore::Trap fetch(cluster_.store(), Fetches(1), Fate::kHold);
  auto read = client_.GetAsync("cold");
  auto write = client_.SubmitAsync(Write(OpKind::kPut, "cold", "later"));
  cluster_.RunFor(1s);
  EXPECT_FALSE(write.ready());
  fetch.Release();
  EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(read.get(), Large('c'));
}

TEST_F(PipelinedReads, BetweenWritesDoNotHoldUpOrSeeTheSecond) {
  SimStore::Trap fetch(cluster_.store(), Fetches(1), Fate::kHold);
  std::ignore = client_.SubmitAsync(Write(OpKind::kPut, "hot", "1"));
  auto read = client_.GetAsync("cold");
  EXPECT_EQ(Outcome(client_.Submit(Write(OpKind::kPut, "cold", "later"))), "OK");
  EXPECT_FALSE(read.ready());
  fetch.Release();
  EXPECT_EQ(read.get(), Large('c'));
}

TEST_F(PipelinedReads, DoNotWaitForAWriteWhoseClientWasToldUnknown) {
  const SimStore::Trap records(cluster_.store(), Creates("log/", cluster_.leader()), Fate::kHold);
  const WorldTime began = cluster_.world().now();
  std::ignore = client_.Call([](Session& session) -> Task<Result<Receipt>> {
    co_return co_await session.Submit(Write(OpKind::kPut, "k", "v"), Now() + 100ms)
        .OrAt(Now() + 100ms, Error{ErrorCode::kUnknown, "the client's time is up"});
  });
  EXPECT_EQ(client_.Get("hot"), "0");
  EXPECT_LT(cluster_.world().now() - began, 200ms);
}

TEST_F(PipelinedReads, CountTheWaitForAPlaceBetweenWritesTowardTheirTime) {
  TestNode& leader = cluster_.leader();
  const SimStore::Trap fetches(cluster_.store(), Fetches(), Fate::kHold);
  SimStore::Trap records(cluster_.store(), {StoreOp::kCreate, "log/", leader.name()}, Fate::kHold);
  auto before = client_.SubmitAsync(Write(OpKind::kPut, "hot", "1"));
  cluster_.RunFor(50ms);
  cluster_.Block(node_, leader);
  auto read = client_.GetAsync("cold");
  std::ignore = client_.SubmitAsync(Write(OpKind::kPut, "hot", "2"));
  cluster_.RunFor(10ms);
  records.Release();
  ASSERT_TRUE(before.get().ok());

  cluster_.RunFor(1s);
  cluster_.Heal();
  cluster_.RunFor(3s);
  ASSERT_TRUE(read.ready());
  EXPECT_EQ(read.get(), "UNAVAILABLE");
}

TEST_F(PipelinedReads, ByAgeWaitForTheLogOnlyOnce) {
  const WorldTime began = cluster_.world().now();
  std::vector<Pending<std::string>> reads;
  reads.reserve(100);
  for (int i = 0; i < 100; ++i) reads.push_back(client_.GetAsync("hot", When::Ago(0s)));
  for (Pending<std::string>& read : reads) EXPECT_EQ(read.get(), "0");
  EXPECT_LT(cluster_.world().now() - began, 1s);
}

}  // namespace
}  // namespace varve::sim
