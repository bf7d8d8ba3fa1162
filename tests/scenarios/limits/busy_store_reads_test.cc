// Reads that a busy store should slow at most.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

// The store serves 200 gets a second, and no document is read twice.
class BusyStore {
 public:
  BusyStore() {
    for (int first = 0; first < kDocuments; first += 250) {
      Commit commit;
      for (int i = first; i < first + 250; ++i) {
        commit.ops.push_back({.key = Key(i), .value = Bytes(document_)});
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
        while (batch.size() < depth) batch.push_back(client.GetAsync(Key(read_++)));
      }
      meanwhile();
      cluster_.RunFor(kTick);
    }
    EXPECT_LE(read_, kDocuments);
    return failed;
  }

  // Each client scans its own 1,000 documents. Gives the rows that each found, or its error.
  std::vector<std::string> ScanSideBySide() {
    std::list<TestClient> clients;
    std::list<Pending<Result<Digest>>> scans;
    for (int first = 0; first < kDocuments; first += 1000) {
      const KeyRange range{.lower = Bound{Key(first)}, .upper = Bound{Key(first + 999)}};
      scans.push_back(clients.emplace_back(node_.Connect()).Call([range](Session& session) {
        return session.Hash(When::Latest(), range);
      }));
    }
    for (int second = 0; second < 50; ++second) {
      cluster_.RunFor(1s);
      EXPECT_TRUE(node_.Get(Key(kDocuments - 1 - second)) == document_) << "a bystander's read";
    }
    std::vector<std::string> ends;
    for (auto& scan : scans) {
      EXPECT_TRUE(scan.ready()) << "the store needs 40 s for them all";
      const Result<Digest> digest = scan.get();
      ends.push_back(digest.ok() ? std::to_string(digest->rows) : Outcome(digest));
    }
    return ends;
  }

  static std::string Key(int document) { return fmt::format("document/{:04}", document); }
  const std::string& document() const { return document_; }
  TestNode& node() { return node_; }

 private:
  static constexpr int kDocuments = 8000;

  const std::string document_ = Large('d', 4 * kKiB);
  TestCluster cluster_{{.nodes = 1}};
  TestNode& node_ = cluster_.leader();
  int read_ = 0;
};

TEST(BusyStoreReads, ShortenADefaultPageOfDocumentsAndLoseNoRow) {
  BusyStore store;
  for (const bool reverse : {false, true}) {
    const int first = reverse ? 2000 : 1000;
    Rows expected;
    for (int i = first; i < first + 1000; ++i)
      expected.push_back(BusyStore::Key(i) + "=" + store.document());
    if (reverse) std::ranges::reverse(expected);
    const KeyRange range{.prefix = reverse ? "document/2" : "document/1"};
    EXPECT_TRUE(store.node().Scan({}, {.range = range, .reverse = reverse}) == expected);
  }
}

TEST(BusyStoreReads, OnlySlowScansOfDocumentsThatRunSideBySide) {
  EXPECT_THAT(BusyStore().ScanSideBySide(), testing::Each("1000"));
}

// The store needs 4 s for them.
TEST(BusyStoreReads, GiveAReadOfManyKeysTheTimeForTheValuesThatHaveCome) {
  BusyStore store;
  std::vector<std::string> keys;
  while (keys.size() < 800) keys.push_back(BusyStore::Key(static_cast<int>(keys.size())));
  TestClient client = store.node().Connect();
  auto read = client.Call([keys](Session& session) { return session.Get(When::Latest(), keys); });
  EXPECT_EQ(Outcome(read.get()), "OK");
}

TEST(BusyStoreReads, RefuseNothingOfAFixedBatch) {
  EXPECT_THAT(BusyStore().ReadInBatches(100, 4), testing::Each(0));
}

TEST(BusyStoreReads, RefuseNothingThatNeedsOnlyMemory) {
  BusyStore store;
  const std::string cached = BusyStore::Key(7999);
  ASSERT_TRUE(store.node().Get(cached) == store.document());
  int refused_pages = 0;
  int refused_documents = 0;
  store.ReadInBatches(100, 4, [&] {
    EXPECT_EQ(store.node().Get("tally"), "1");
    if (store.ReadPage({.range = {.prefix = "tally"}, .limit = 10}) != "OK") ++refused_pages;
    if (store.node().Get(cached) != store.document()) ++refused_documents;
  });
  EXPECT_EQ(refused_pages, 0);
  EXPECT_EQ(refused_documents, 0);
}

}  // namespace
}  // namespace varve::sim
