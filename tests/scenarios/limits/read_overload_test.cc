// More uncached reads than the store can serve.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

class ReadOverload : public testing::Test {
 protected:
  static constexpr int kKeys = 20;
  static constexpr int kStoreRate = 200;

  struct Tally {
    int served = 0;
    int refused = 0;
    Duration longest{};
  };

  // No cache holds values of this size.
  ReadOverload() {
    for (int key = 0; key < kKeys; ++key) ts_ = cluster_.Put(std::to_string(key), Value(key));
    cluster_.Cycle();
    SetStoreLatency(cluster_, 20ms);
    cluster_.store().conditions().gets_at_once = 4;
  }

  static std::string Value(int key) { return std::string(40'000, static_cast<char>('a' + key)); }

  void Connect(size_t clients) {
    while (clients_.size() < clients) clients_.push_back(cluster_.leader().Connect());
  }

  void Send() {
    const int key = sent_ % kKeys;
    TestClient& client = clients_[sent_++ % clients_.size()];
    waiting_.push_back({now_, key, client.GetAsync(std::to_string(key), ts_)});
  }

  // Sends at this rate whatever becomes of the reads, and gives the answers that came meanwhile.
  Tally Offer(int per_second, Duration length) {
    Tally tally;
    for (const Duration end = now_ + length; now_ < end; now_ += kTick) {
      for (int i = 0; i < per_second * kTick / 1s; ++i) Send();
      cluster_.RunFor(kTick);
      waiting_.remove_if([&](Sent& read) {
        if (!read.answer.ready()) return false;
        const std::string answer = read.answer.get();
        EXPECT_TRUE(answer == "UNAVAILABLE" || answer == Value(read.key)) << answer.substr(0, 20);
        ++(answer == "UNAVAILABLE" ? tally.refused : tally.served);
        tally.longest = std::max(tally.longest, now_ - read.at);
        return true;
      });
    }
    return tally;
  }

  void ExpectGentleOverload(size_t clients) {
    Connect(clients);
    Offer(5 * kStoreRate, 5s);
    const Tally overloaded = Offer(5 * kStoreRate, 4s);
    EXPECT_GE(overloaded.served, 4 * kStoreRate * 9 / 10);
    EXPECT_LT(overloaded.longest, 1s);
    Offer(kStoreRate / 2, 1s);
    const Tally after = Offer(kStoreRate / 2, 2s);
    EXPECT_EQ(after.refused, 0);
    EXPECT_LT(after.longest, 200ms);
  }

  struct Sent {
    Duration at;
    int key;
    Pending<std::string> answer;
  };

  TestCluster cluster_{{.nodes = 1}};
  Timestamp ts_;
  std::deque<TestClient> clients_;
  std::list<Sent> waiting_;
  Duration now_{};
  int sent_ = 0;
};

TEST_F(ReadOverload, FromAFewDeepPipelinesGetsTheStoresRateAndEndsAtOnce) {
  ExpectGentleOverload(2);
}

TEST_F(ReadOverload, FromManyShallowOnesGetsTheStoresRateAndEndsAtOnce) {
  ExpectGentleOverload(200);
}

TEST_F(ReadOverload, RefusesNothingOfABurstThatSoonPasses) {
  Connect(10);
  EXPECT_EQ(Offer(5 * kStoreRate, 300ms).refused, 0);
  EXPECT_EQ(Offer(0, 2s).refused, 0);
  EXPECT_TRUE(waiting_.empty());
}

TEST_F(ReadOverload, OnlySlowsBulkReadersWhoLeaveRoomForOthers) {
  Connect(10);
  Offer(kStoreRate / 2, 1s);  // The node learns the store's pace.
  sent_ = 0;
  while (sent_ < 10 * kStoreRate) Send();
  EXPECT_EQ(Offer(0, 5s).refused, 0);
  auto other = cluster_.leader().GetAsync("3", ts_);
  EXPECT_EQ(Offer(0, 400ms).refused, 0);
  ASSERT_TRUE(other.ready());
  EXPECT_TRUE(other.get() == Value(3));
  EXPECT_EQ(Offer(0, 6s).refused, 0);
  EXPECT_TRUE(waiting_.empty());
}

}  // namespace
}  // namespace varve::sim
