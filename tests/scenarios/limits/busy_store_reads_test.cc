// Reads that a busy store should slow at most.
#include "tests/scenarios/crowd.h"

#include <gtest/gtest-spi.h>

namespace varve::sim {
namespace {

// The store serves 200 gets a second, and no document is read twice.
class BusyStore {
 public:
  BusyStore() {
    for (int first = 0; first < kDocuments; first += 250) {
      Commit commit;
      for (int i = first; i < first + 250; ++i) {
        commit.ops.push_back({.key = Shipment(i), .value = Bytes(document_)});
      }
      EXPECT_EQ(Outcome(node_.Submit(std::move(commit))), "OK");
    }
    cluster_.Cycle();
    node_.Restart();
    node_.Put("tally", "1");
    SetStoreLatency(cluster_, 20ms);
    cluster_.store().conditions().gets_at_once = 4;
  }

  std::string ReadPage(const RangeQuery& query) {
    return Outcome(node_.Connect().Range(When::Latest(), query));
  }

  // For 8 s each client sends `depth` reads, waits for them all, and starts over. Gives how many
  // reads failed at each place in a batch.
  std::vector<int> ReadInBatches(
      size_t clients, size_t depth, const std::function<void()>& meanwhile = [] {}) {
    std::vector<int> failed(depth);
    using Batch = std::deque<Pending<std::string>>;
    std::list<std::pair<TestClient, Batch>> readers;
    for (Duration spent{}; spent < 8s; spent += kTick) {
      if (readers.size() < clients) readers.emplace_back(node_.Connect(), Batch());
      for (auto& [client, batch] : readers) {
        for (; !batch.empty() && batch.front().ready(); batch.pop_front()) {
          if (batch.front().get() != document_) ++failed[depth - batch.size()];
        }
        if (!batch.empty()) continue;
        while (batch.size() < depth) batch.push_back(client.GetAsync(Shipment(read_++)));
      }
      meanwhile();
      cluster_.RunFor(kTick);
    }
    EXPECT_LE(read_, kDocuments);
    return failed;
  }

  TestNode& node() { return node_; }

 private:
  static constexpr int kDocuments = 8000;

  const std::string document_ = Large('d', 4 * kKiB);
  TestCluster cluster_{{.nodes = 1}};
  TestNode& node_ = cluster_.leader();
  int read_ = 0;
};

TEST(BusyStoreReads, OpenBugFailADefaultPageOfDocuments) {
  BusyStore store;
  EXPECT_EQ(store.ReadPage({.reverse = true, .limit = 100}), "OK");
  const std::string outcome = store.ReadPage({});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "UNAVAILABLE");
}

TEST(BusyStoreReads, OpenBugRefuseTheLastOfAFixedBatch) {
  const std::vector<int> failed = BusyStore().ReadInBatches(100, 4);
  EXPECT_THAT(failed, testing::ElementsAre(0, 0, 0, testing::_));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed.back(), 0), "failed.back()");
}

TEST(BusyStoreReads, OpenBugRefuseAScanThatNeedsOnlyMemory) {
  BusyStore store;
  int refused = 0;
  store.ReadInBatches(100, 4, [&] {
    EXPECT_EQ(store.node().Get("tally"), "1");
    if (store.ReadPage({.range = {.prefix = "tally"}, .limit = 10}) != "OK") ++refused;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

}  // namespace
}  // namespace varve::sim
