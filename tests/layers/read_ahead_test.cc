// What a node reads ahead for the pages of a scan.
#include <ranges>

#include <gmock/gmock.h>

#include "sim/world/sim_disk.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;
using sim::StoreOp;

constexpr Timestamp kTs{9};

// Counts the bytes that gets ask for.
class MeteredStore : public Store {
 public:
  explicit MeteredStore(Store& store) : store_(store) {}

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    bytes += options.size;
    return store_.Get(std::move(name), options);
  }
  Future<Status> Create(std::string name, Bytes contents, Lane lane) override {
    return store_.Create(std::move(name), std::move(contents), lane);
  }
  Future<Status> CreateOnce(std::string name, Bytes contents) override {
    return store_.CreateOnce(std::move(name), std::move(contents));
  }
  Future<Result<Copies>> Overwrite(std::string name, Bytes contents) override {
    return store_.Overwrite(std::move(name), std::move(contents));
  }
  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    return store_.Exists(std::move(name), lane);
  }
  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    return store_.List(std::move(prefix), std::move(range), lane);
  }
  Future<Status> Delete(std::vector<std::string> names) override {
    return store_.Delete(std::move(names));
  }

  uint64_t bytes = 0;

 private:
  Store& store_;
};

// Scans over a store that is 30 ms away, in either direction.
class ReadAheadTest : public testing::TestWithParam<bool> {
 protected:
  struct Scan {
    RangeQuery query{.reverse = GetParam(), .limit = 100};
    TestRows rows;
    bool done = false;
  };

  ReadAheadTest() {
    test_.objects().conditions().least_latency = test_.objects().conditions().most_latency = 30ms;
    test_.storage().store = &store_;
    test_.storage().cache = cache_.get();
  }
  void TearDown() override { test_.box().Stop(); }

  // With values that do not compress.
  TestRows Rows(size_t count, size_t value_bytes) {
    TestRows rows = NumberedRows(count, kTs);
    for (TestRow& row : rows) {
      row.payload.resize(value_bytes);
      for (char& byte : row.payload) byte = static_cast<char>(random_.Next());
    }
    return rows;
  }

  // The rows' values lie side by side, and have one size.
  ViewPtr ViewOfOneBlob(TestRows rows) {
    const ObjectId id = test_.NewId();
    BlobBuilder blob(test_.storage().cluster, id,
                     kBlobHeaderBytes + (rows.size() * StoredValueSize(rows[0].payload.size())));
    for (TestRow& row : rows) {
      row.kind = RowKind::kPointer;
      row.payload = Encode(blob.Add(row.payload)).view();
    }
    test_.objects().Write(ObjectName(ObjectKind::kBlob, id), std::move(blob).Finish());
    return test_.MakeView({rows});
  }

  // Only the first pages wait for the store, which then stops answering.
  void ExpectScanOfCachedValuesOutlastsTheStore(size_t value_bytes) {
    const TestRows rows = Rows(6'000'000 / value_bytes, value_bytes);
    const TestRows in_order = Sorted(rows, GetParam());
    const ViewPtr view = ViewOfOneBlob(rows);
    for (const TestRow& row : in_order | std::views::drop(500'000 / value_bytes)) {
      ASSERT_TRUE(test_.Get(view, kTs, row.key).ok());
    }
    Scan scan;
    TakePages(view, scan, 3);
    const SimStore::Trap trap(test_.objects(), {.op = StoreOp::kGet, .prefix = "blobs/"},
                              Fate::kHold);
    TakePages(view, scan);
    EXPECT_TRUE(scan.rows == in_order);
    EXPECT_THAT(trap.caught(), testing::IsEmpty());
  }

  void TakePages(const ViewPtr& view, Scan& scan, size_t pages = SIZE_MAX) {
    for (; pages > 0 && !scan.done; --pages) {
      const Result<Page> page = test_.Range(view, kTs, scan.query);
      ASSERT_TRUE(page.ok()) << page.error().message;
      std::ranges::copy(RowsOf(*page), std::back_inserter(scan.rows));
      scan.done = !page->next;
      if (page->next) Resume(scan.query, *page);
    }
  }

  // How many more pages come while the store answers nothing, once what was asked for has arrived.
  size_t PagesWithoutStore(const ViewPtr& view, Scan scan) {
    test_.box().RunFor(1s);
    const SimStore::Trap trap(test_.objects(), {.op = StoreOp::kGet}, Fate::kFail);
    for (size_t pages = 0;; ++pages) {
      const Result<Page> page = test_.Range(view, kTs, scan.query);
      if (!page.ok() || !page->next) return pages;
      Resume(scan.query, *page);
    }
  }

  // Takes pages as a connection does, from the first of `expected`. Gives the number of rows.
  Task<size_t> ScanWithin(ReadBudget& budget, ViewPtr view, std::span<const TestRow> expected) {
    ReadBudget::Reservation room(budget);
    RangeQuery query{.reverse = GetParam(), .limit = kMaxPageRows};
    (GetParam() ? query.range.upper : query.range.lower) = Bound{expected.front().key};
    std::optional<Snapshot> snapshot;
    const auto read = [&] {
      Snapshot& fresh = snapshot.emplace(*Snapshot::At(view, kTs));
      fresh.ChargeTo(room);
      return fresh.Range(query);
    };
    size_t rows = 0;
    for (;; co_await Sleep(1ms)) {
      const Page page = *co_await room.Run(read);
      room.Release();
      EXPECT_TRUE(std::ranges::equal(RowsOf(page), expected.subspan(rows, page.rows.size())));
      rows += page.rows.size();
      if (!page.next) break;
      Resume(query, page);
    }
    co_return rows;
  }

  TestLayers test_{{.page_bytes = 256 * kKiB}};
  sim::Random random_{1};
  MeteredStore store_{test_.box().store()};
  std::unique_ptr<Cache> cache_ =
      *Cache::Open(store_, test_.storage().cluster, {.memory_bytes = 64 * kMiB});
};

INSTANTIATE_TEST_SUITE_P(, ReadAheadTest, testing::Bool());

TEST_P(ReadAheadTest, ScanOfSeveralRunsFetchesNoByteTwice) {
  const TestRows rows = Rows(20'000, 300);
  std::vector<TestRows> runs(3);
  for (size_t i = 0; i < rows.size(); ++i) runs[(i % 7 == 0) + (i % 77 == 0)].push_back(rows[i]);
  test_.storage().tuning.table_bytes = 2 * kMiB;
  const ViewPtr view = test_.MakeView(runs);

  Scan scan;
  TakePages(view, scan);
  EXPECT_TRUE(scan.rows == Sorted(rows, GetParam()));
  // Those of the first page's blocks that went to the memory cache may come again in a window.
  EXPECT_LE(store_.bytes, test_.objects().TotalBytes() + (32 * kKiB));
  EXPECT_LT(test_.gets(), 150);
  EXPECT_EQ(test_.storage().read_ahead->used_bytes(), 0);
}

TEST_P(ReadAheadTest, LongScanHasItsNextPagesAtHand) {
  for (const size_t value_bytes : {300, 10'000}) {
    const ViewPtr view = test_.MakeView({Rows(8'000'000 / value_bytes, value_bytes)});
    Scan scan;
    if (value_bytes > 300) scan.query.limit = kDefaultPageRows;
    TakePages(view, scan, value_bytes == 300 ? 50 : 10);
    EXPECT_GE(PagesWithoutStore(view, scan), 6) << value_bytes;
  }
}

TEST_P(ReadAheadTest, SteadyScanWaitsForNothingFromOneTableToTheNext) {
  test_.storage().tuning.table_bytes = 1 * kMiB;
  const TestRows rows = Rows(25'000, 300);
  const ViewPtr view = test_.MakeView({rows});
  Scan scan;
  TakePages(view, scan, 20);
  size_t pages_that_waited = 0;
  while (!scan.done && !HasFailure()) {
    test_.box().RunFor(10ms);
    const Instant asked = Now();
    TakePages(view, scan, 1);
    pages_that_waited += Now() - asked > 10ms;
  }
  EXPECT_EQ(pages_that_waited, 0);
  EXPECT_TRUE(scan.rows == Sorted(rows, GetParam()));
}

TEST_P(ReadAheadTest, LonePageReadsNothingAhead) {
  for (const size_t value_bytes : {300, 10'000}) {
    const ViewPtr view = test_.MakeView({Rows(4'000'000 / value_bytes, value_bytes)});
    Scan scan;
    store_.bytes = 0;
    TakePages(view, scan, 1);
    test_.box().RunFor(1s);
    EXPECT_LT(store_.bytes, 2 * scan.rows.size() * value_bytes);
  }
}

TEST_P(ReadAheadTest, NeighboursInABlobShareAGet) {
  const TestRows rows = Rows(1'000, 5'000);
  Scan scan;
  TakePages(ViewOfOneBlob(rows), scan);
  EXPECT_TRUE(scan.rows == Sorted(rows, GetParam()));
  EXPECT_LT(test_.gets(), rows.size() / 4);
  EXPECT_LE(store_.bytes, test_.objects().TotalBytes() + (32 * kKiB));
}

TEST_P(ReadAheadTest, ValuesInMemoryNeedNoStore) {
  ExpectScanOfCachedValuesOutlastsTheStore(10'000);
}

TEST_P(ReadAheadTest, ValuesInTheDiskCacheNeedNoStore) {
  cache_ = Cache::Over(store_, test_.storage().cluster, {}, std::make_unique<sim::SimDisk>(kGiB));
  test_.storage().cache = cache_.get();
  ExpectScanOfCachedValuesOutlastsTheStore(50'000);
}

TEST_P(ReadAheadTest, EarlyReadThatWentWrongFailsNoLaterPage) {
  for (const size_t value_bytes : {300, 10'000}) {
    for (const Fate fate : {Fate::kFail, Fate::kGarble}) {
      const TestRows rows = Rows(4'000'000 / value_bytes, value_bytes);
      const ViewPtr view = test_.MakeView({rows});
      Scan scan;
      TakePages(view, scan, value_bytes == 300 ? 20 : 4);
      test_.box().RunFor(1s);
      SimStore::Trap trap(test_.objects(), {.op = StoreOp::kGet, .limit = 1}, fate);
      while (trap.caught().empty() && !scan.done && !HasFailure()) {
        TakePages(view, scan, 1);
        test_.box().RunFor(100ms);
      }
      EXPECT_EQ(trap.caught().size(), 1);
      TakePages(view, scan);
      EXPECT_TRUE(scan.rows == Sorted(rows, GetParam()));
    }
  }
}

TEST_P(ReadAheadTest, ScanKeepsNoViewAndTakesNothingFromAnotherCheckpoint) {
  for (const size_t value_bytes : {300, 10'000}) {
    ViewPtr first = test_.MakeView({Rows(3'000'000 / value_bytes, value_bytes)});
    Scan scan;
    TakePages(first, scan, 4);
    EXPECT_GT(test_.storage().read_ahead->used_bytes(), 0);
    const std::weak_ptr<const Checkpoint> watch = first->checkpoint;
    first.reset();
    EXPECT_TRUE(watch.expired());

    TestRows rest = Sorted(Rows(3'000'000 / value_bytes, value_bytes), GetParam());
    const ViewPtr second = test_.MakeView({rest});
    rest.erase(rest.begin(), rest.begin() + std::ssize(std::exchange(scan.rows, {})));
    TakePages(second, scan);
    EXPECT_TRUE(scan.rows == rest);
  }
}

TEST_P(ReadAheadTest, ScansShareABoundAndAbandonedOnesGiveWay) {
  ReadAheadPool pool(3 * (8 * kMiB));
  test_.storage().read_ahead = &pool;
  const ViewPtr view = test_.MakeView({Rows(600, 10'000)});
  for (size_t limit = 15; limit < 25; ++limit) {
    Scan abandoned;
    abandoned.query.limit = limit;
    TakePages(view, abandoned, 4);
    EXPECT_LE(pool.used_bytes(), 3 * kMiB);
  }
  EXPECT_GT(pool.used_bytes(), 3 * kMiB / 2);

  test_.box().RunFor(5s);
  Scan scan;
  TakePages(view, scan, 8);
  EXPECT_GE(PagesWithoutStore(view, scan), 6);
}

// The pool has room for two scans' leads, and the budget for about ten pages.
TEST_P(ReadAheadTest, MoreScansThanHaveRoomFetchNoMoreForEachRow) {
  test_.storage().tuning.page_bytes = 1 * kMiB;
  const TestRows rows = Rows(12'000, 1'000);
  const TestRows in_order = Sorted(rows, GetParam());
  const ViewPtr view = test_.MakeView({rows});
  ReadAheadPool pool(8 * (4 * kMiB));
  test_.storage().read_ahead = &pool;
  const MemoryBudget buffers(256 * kMiB);
  ReadBudget budget(buffers);
  store_.bytes = 0;
  TaskScope scope;
  std::vector<Future<size_t>> scans;
  scans.reserve(32);
  for (size_t first = 0; first < 32; ++first) {
    scans.push_back(Start(scope, ScanWithin(budget, view, std::span(in_order).subspan(first))));
  }
  test_.box().RunFor(4s);
  for (size_t first = 0; first < scans.size(); ++first) {
    ASSERT_TRUE(scans[first].ready());
    EXPECT_EQ(scans[first].Take(), rows.size() - first);
  }
  EXPECT_LT(store_.bytes, scans.size() * test_.objects().TotalBytes() * 3 / 2);
}

TEST_P(ReadAheadTest, ScanThatIsGivenUpWhileItWaitsForMemorySoonGivesWay) {
  ReadAheadPool pool(8 * (1 * kMiB));
  test_.storage().read_ahead = &pool;
  const ViewPtr view = test_.MakeView({Rows(6'000, 1'000)});
  Scan scan;
  TakePages(view, scan, 5);
  const MemoryBudget buffers(4 * kMiB);
  ReadBudget budget(buffers);
  ReadBudget::Reservation other(budget);
  ASSERT_TRUE(other.Charge(250 * kKiB).ok());
  ReadBudget::Reservation room(budget);
  Snapshot snapshot = *Snapshot::At(view, kTs);
  snapshot.ChargeTo(room);
  scan.query.limit = 3'000;
  ASSERT_TRUE(test_.box().Run(snapshot.Range(scan.query)).Is(ErrorCode::kOverloaded));
  EXPECT_EQ(pool.Take(1 * kMiB), nullptr);
  test_.box().RunFor(3s);
  EXPECT_NE(pool.Take(1 * kMiB), nullptr);
}

TEST_P(ReadAheadTest, PageThatEndsForASlowStoreSendsOnlyItsWholeRows) {
  static constexpr RowFormat kFormat{[](char* out, size_t) { return &(*out = '<') + 1; },
                                     [](char* out, size_t) { return &(*out = '=') + 1; },
                                     [](char* out, Timestamp) { return &(*out = '>') + 1; }};
  test_.storage().tuning.page_bytes = 8 * kMiB;
  const ViewPtr view = ViewOfOneBlob(Rows(1'000, 5'000));
  test_.objects().conditions().least_latency = test_.objects().conditions().most_latency = 200ms;
  const Page page = *test_.Range(view, kTs, {.reverse = GetParam(), .format = &kFormat});
  ASSERT_THAT(page.rows.size(), testing::AllOf(testing::Ge(128), testing::Lt(1'000)));
  EXPECT_EQ(page.next, page.rows.back().key);
  std::string expected;
  for (const PageRow& row : page.rows) expected += fmt::format("<{}={}>", row.key, row.value);
  std::string sent;
  for (const Bytes& piece : page.pieces) sent += piece.view();
  EXPECT_TRUE(sent == expected);
}

TEST_P(ReadAheadTest, PageThatOutgrowsItsRoomEndsEarlyAndTheScanLosesNothing) {
  TestRows rows = Rows(3'000, 300);
  TestRows deletes;
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i].ts = kTs - 1us;
    if (i % 5 < 2) deletes.push_back({rows[i].key, kTs, RowKind::kDelete});
  }
  const ViewPtr view = test_.MakeView({rows, deletes});
  Scan whole;
  TakePages(view, whole);

  const MemoryBudget buffers(16 * kMiB);
  ReadBudget budget(buffers);
  ReadBudget::Reservation other(budget);
  ASSERT_TRUE(other.Charge(400 * kKiB).ok());
  Scan scan;
  TakePages(view, scan, 1);
  scan.query.limit = 1'000;
  ReadBudget::Reservation room(budget);
  Snapshot snapshot = *Snapshot::At(view, kTs);
  snapshot.ChargeTo(room);
  const Page page = *test_.box().Run(snapshot.Range(scan.query));
  EXPECT_THAT(page.rows.size(), testing::AllOf(testing::Gt(0), testing::Lt(500)));
  std::ranges::copy(RowsOf(page), std::back_inserter(scan.rows));
  Resume(scan.query, page);
  TakePages(view, scan);
  EXPECT_TRUE(scan.rows == whole.rows);
}

TEST_P(ReadAheadTest, LeadStaysShortOnANarrowLink) {
  test_.objects().conditions().bytes_per_second = 50'000;
  const ViewPtr view = test_.MakeView({Rows(600, 10'000)});
  Scan scan;
  TakePages(view, scan, 10);
  EXPECT_LE(PagesWithoutStore(view, scan), 2);
}

}  // namespace
}  // namespace varve
