#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/layers/test_layers.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TestRow Put(std::string key, int64_t ts, std::string value = "v") {
  return {std::move(key), Timestamp{ts}, RowKind::kInline, std::move(value)};
}

TEST(Snapshot, ServesOnlyFromTheHorizonToTheAppliedTimestamp) {
  TestLayers test;
  const ViewPtr view = test.MakeView({}, {{Put("k", 90)}}, Timestamp{50});

  const Result<Snapshot> too_old = Snapshot::At(view, Timestamp{49});
  ASSERT_TRUE(too_old.Is(ErrorCode::kTooOld));
  EXPECT_THAT(too_old.error().message, AllOf(HasSubstr("49"), HasSubstr("50")));
  EXPECT_TRUE(Snapshot::At(view, Timestamp{50}).ok());
  EXPECT_TRUE(Snapshot::At(view, Timestamp{90}).ok());
  EXPECT_TRUE(Snapshot::At(view, Timestamp{91}).Is(ErrorCode::kNotYet));
}

TEST(Snapshot, MissingTableIsAnErrorAndNeverAnOlderValue) {
  TestLayers test;
  const ViewPtr view = test.MakeView({{Put("k", 1, "old")}, {Put("k", 2, "new")}});
  test.objects().Remove(TestStorage::Name(view->checkpoint->manifest().tree.row_runs[0].tables[0]));

  EXPECT_TRUE(test.Get(view, Timestamp{2}, "k").Is(ErrorCode::kNotFound));
  EXPECT_TRUE(test.Range(view, Timestamp{2}, {}).Is(ErrorCode::kNotFound));
  EXPECT_TRUE(test.History(view, "k", 10).Is(ErrorCode::kNotFound));
  EXPECT_EQ(test.Get(view, Timestamp{1}, "k")->value.view(), "old") << "it needs no newer table";
}

TEST(Snapshot, OnlySmallValuesInMemoryAreAtHand) {
  TestLayers test;
  const ViewPtr view = test.MakeView({{Put("cold", 1)}, {Put("cached", 2), Put("deleted", 3)}},
                                     {{Put("large", 4, std::string(kMiB, 'x')),
                                       {"deleted", Timestamp{5}, RowKind::kDelete},
                                       Put("ingest", 6)}});
  const Snapshot snapshot = *Snapshot::At(view, Timestamp{6});
  ASSERT_TRUE(test.Get(view, Timestamp{6}, "cached").ok());

  std::vector<Search> searches;
  for (const char* key : {"ingest", "cached", "cold", "deleted", "large", "zz"}) {
    searches.push_back(snapshot.NewSearch(key));
  }
  Search::Group group;
  for (Search& search : searches) group.push_back(&search);
  Search::Advance(group);
  std::vector<int64_t> versions;
  versions.reserve(searches.size());
  for (Search& search : searches) {
    versions.push_back(Snapshot::IsAtHand(search) ? snapshot.TakeEntry(search, {}).version.value
                                                  : -1);
  }
  EXPECT_THAT(versions, testing::ElementsAre(6, 2, -1, 0, -1, 0));
}

TEST(Snapshot, PageThatMeetsAStoreFaultFailsWholeAndCanBeAskedAgain) {
  TestLayers test;
  const TestRows rows = NumberedRows(900, Timestamp{2});
  const ViewPtr view = test.MakeView({NumberedRows(500, Timestamp{1}), rows});
  {
    const sim::SimStore::Trap trap(test.objects(), {.limit = 1}, sim::Fate::kFail);
    EXPECT_TRUE(test.Range(view, Timestamp{2}, {}).Is(ErrorCode::kUnavailable));
  }
  EXPECT_EQ(RowsOf(*test.Range(view, Timestamp{2}, {})), rows);
}

TEST(Snapshot, ScanGoesOnFromAKeyThatTheNextCheckpointDropped) {
  TestLayers test({.page_steps = 2});
  const ViewPtr before = test.MakeView(
      {{Put("a", 1), Put("b", 2), {"b", Timestamp{3}, RowKind::kDelete}, Put("c", 4)}});
  const ViewPtr after = test.MakeView({{Put("a", 1), Put("c", 4)}}, {}, Timestamp{4});

  RangeQuery query;
  const Page first = *test.Range(before, Timestamp{4}, query);
  ASSERT_EQ(first.next, "b");
  Resume(query, first);
  EXPECT_EQ(RowsOf(*test.Range(after, Timestamp{4}, query)), TestRows{Put("c", 4)});
}

TEST(Snapshot, RunOfDeletesOrOfLaterKeysCostsABoundedPage) {
  TestLayers test({.page_steps = 1'000});
  const ViewPtr view = test.MakeView({NumberedRows(20'000, Timestamp{5}, RowKind::kDelete)},
                                     {NumberedRows(20'000, Timestamp{7})});

  const Page page = *test.Range(view, Timestamp{5}, {});
  EXPECT_TRUE(page.rows.empty());
  EXPECT_EQ(page.next, "shipment/0000999");
  EXPECT_EQ(test.Range(view, Timestamp{5}, {.reverse = true})->next, "shipment/0019000");
}

TEST(Snapshot, LongPageLetsItsThreadDoOtherWork) {
  TestLayers test;
  const ViewPtr view = test.MakeView({}, {NumberedRows(20'000, Timestamp{1})});
  bool served = false;
  test.box().executor().Post([&] { served = true; });

  EXPECT_EQ(test.Range(view, Timestamp{1}, {.limit = kMaxPageRows})->rows.size(), 20'000);
  EXPECT_TRUE(served);
}

TEST(Snapshot, PageEndsEarlyWhenItsThreadIsSlowToComeBack) {
  TestLayers test;
  const Snapshot snapshot =
      *Snapshot::At(test.MakeView({}, {NumberedRows(20'000, Timestamp{1})}), Timestamp{1});
  const RangeQuery query{.limit = kMaxPageRows};
  TaskScope scope;
  auto reading = Start(scope, snapshot.Range(query));
  test.box().process().Pause();
  test.box().RunFor(2s);
  test.box().process().Resume();

  const Page page = *test.box().Run(std::move(reading));
  ASSERT_FALSE(page.rows.empty());
  EXPECT_EQ(page.next, page.rows.back().key);
}

TEST(Snapshot, SmallValuesEarnALongReadItsTime) {
  TestLayers test;
  TestRows versions;
  for (int64_t ts = 1; ts <= 1'000; ++ts) versions.push_back(Put("k", ts, std::string(1'000, 'x')));
  const Snapshot snapshot = *Snapshot::At(test.MakeView({}, {versions}), Timestamp{1'000});

  for (int i = 0; i < 2; ++i) ASSERT_TRUE(test.box().Run(snapshot.Get("k")).ok());
  ASSERT_TRUE(test.box().Run(snapshot.Get("k", {.size = 10})).ok());
  EXPECT_EQ(snapshot.transfer_bytes(), 2'010);

  TaskScope scope;
  auto history = Start(scope, snapshot.History("k", kMaxPageRows));
  ASSERT_FALSE(history.ready());
  EXPECT_GT(snapshot.transfer_bytes(), 100'000);
  ASSERT_TRUE(test.box().Run(std::move(history)).ok());
  EXPECT_EQ(snapshot.transfer_bytes(), 1'002'010);
}

TEST(Snapshot, HistoryTooLargeForOneReplySaysWhichLimitFits) {
  TestLayers test;
  const BlobPointer largest{.blob_size = kGiB, .value_size = kMaxValueBytes};
  TestRows rows;
  for (int64_t ts = 1; ts <= 6; ++ts) {
    rows.push_back({"k", Timestamp{ts}, RowKind::kPointer, std::string(Encode(largest).view())});
  }

  const auto history = test.History(test.MakeView({rows}), "k", 10);
  ASSERT_TRUE(history.Is(ErrorCode::kInvalid));
  EXPECT_THAT(history.error().message, HasSubstr("at most 4 versions"));
}

TEST(Snapshot, KeyWithAMillionVersionsCostsASeek) {
  TestLayers test;
  TestRows rows = {Put("a", 1), Put("z", 2)};
  for (int64_t ts = 3; ts < 1'000'000; ++ts) rows.push_back(Put("hot", ts, ""));
  const ViewPtr view = test.MakeView({rows});
  const TestRows expected = {Put("a", 1), Put("hot", 500'000, ""), Put("z", 2)};

  EXPECT_EQ(test.Get(view, Timestamp{500'000}, "hot")->version, Timestamp{500'000});
  EXPECT_EQ(test.gets(), 3);
  for (const bool reverse : {false, true}) {
    const Page page = *test.Range(view, Timestamp{500'000}, {.reverse = reverse, .limit = 3});
    EXPECT_EQ(RowsOf(page), Sorted(expected, reverse));
    EXPECT_FALSE(page.next);
  }
  EXPECT_LE(test.gets(), 10);
}

TEST(Snapshot, PageHoldsOneRowOfTheLargestValue) {
  TestLayers test;
  const ViewPtr view =
      test.MakeView({{Put("a", 1, std::string(kMaxValueBytes, 'x')), Put("b", 2)}});

  const Page page = *test.Range(view, Timestamp{2}, {});
  ASSERT_EQ(page.rows.size(), 1);
  EXPECT_EQ(page.rows[0].value.size(), kMaxValueBytes);
  EXPECT_EQ(page.next, "a");
}

TEST(Snapshot, FetchesLargeValuesSideBySideAndOnlyIfAsked) {
  TestLayers test({.large_value_bytes = 1});
  const TestRows rows = NumberedRows(10, Timestamp{1});
  const ViewPtr view = test.MakeView({rows});
  sim::SimStore::Trap trap(test.objects(), {.prefix = "blobs/"}, sim::Fate::kHold);

  EXPECT_EQ(test.Range(view, Timestamp{1}, {.keys_only = true})->rows.size(), rows.size());
  EXPECT_EQ(test.Get(view, Timestamp{1}, rows[0].key, {.size = 0})->value_size,
            rows[0].payload.size());
  EXPECT_TRUE(trap.caught().empty());

  const Snapshot snapshot = *Snapshot::At(view, Timestamp{1});
  const RangeQuery query;
  TaskScope scope;
  Future<Result<Page>> page = Start(scope, snapshot.Range(query));
  test.box().RunFor(1s);
  EXPECT_EQ(trap.caught().size(), rows.size());
  trap.Release();
  EXPECT_EQ(RowsOf(*test.box().Run(std::move(page))), rows);
}

TEST(Snapshot, LongScanTakesAboutOneGetForEachPageAndCachesNoRows) {
  for (const bool reverse : {false, true}) {
    TestLayers test;
    const ViewPtr view = test.MakeView({NumberedRows(100'000, Timestamp{1})});

    RangeQuery query{.reverse = reverse};
    for (Page page; (page = *test.Range(view, Timestamp{1}, query)).next;) Resume(query, page);
    EXPECT_LT(test.gets(), 130);
    EXPECT_LT(test.storage().cache->memory_bytes(), test.objects().TotalBytes() / 4);
  }
}

TEST(Snapshot, ResultsOutliveTheirView) {
  TestLayers test;
  ViewPtr view = test.MakeView({{Put("a", 1, "stable")}}, {{Put("b", 2, "ingest")}});
  const std::weak_ptr<const View> watch = view;
  const Entry entry = *test.Get(view, Timestamp{2}, "b");
  const Page page = *test.Range(view, Timestamp{2}, {});

  view.reset();
  EXPECT_TRUE(watch.expired());
  EXPECT_EQ(entry.value.view(), "ingest");
  EXPECT_EQ(RowsOf(page), (TestRows{Put("a", 1, "stable"), Put("b", 2, "ingest")}));
}

}  // namespace
}  // namespace varve
