#include <gmock/gmock.h>

#include "layers/filter/filter.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

RangeQuery Where(const char* field, const char* op, const char* value) {
  auto filter = std::make_shared<Filter>();
  EXPECT_TRUE(filter->Where(field, op, value).ok());
  return {.filter = filter};
}

TestRows Numbered(int count, const std::function<size_t(int)>& padding) {
  TestRows rows;
  for (int i = 0; i < count; ++i) {
    rows.push_back({fmt::format("{:05}", i), Timestamp{1}, RowKind::kInline,
                    fmt::format(R"({{"p":"{}","odd":{}}})", std::string(padding(i), 'p'), i % 2)});
  }
  return rows;
}

TEST(FilteredScan, APageEndsAfterSoManyRowsThoughNoneMatches) {
  TestLayers test;
  const ViewPtr view = test.MakeView({Numbered(30'000, [](int) { return 0; })});
  RangeQuery query = Where("odd", "=", "2");
  const Result<Page> first = test.Range(view, Timestamp{1}, query);
  EXPECT_TRUE(first->rows.empty());
  ASSERT_EQ(first->next, "24999");
  Resume(query, *first);
  EXPECT_EQ(test.Range(view, Timestamp{1}, query)->next, std::nullopt);
}

TEST(FilteredScan, LargeAndSmallValuesKeepTheirOrderInPagesOfAnySize) {
  TestLayers test;
  // The largest are read in slices, and some of those end exactly where a slice does.
  const TestRows rows =
      Numbered(60, [](int i) { return i % 3 == 0 ? 0 : (1 + i % 4) * 32 * kKiB - 16; });
  const ViewPtr view = test.MakeView({rows});
  TestRows odd;
  std::ranges::copy_if(rows, std::back_inserter(odd),
                       [](const TestRow& row) { return row.payload.ends_with("1}"); });
  for (const size_t limit : {1, 2, 7, 1000}) {
    RangeQuery query = Where("odd", "=", "1");
    query.limit = limit;
    TestRows found;
    for (bool more = true; more;) {
      const Result<Page> page = test.Range(view, Timestamp{1}, query);
      EXPECT_LE(page->rows.size(), limit);
      std::ranges::copy(RowsOf(*page), std::back_inserter(found));
      more = page->next.has_value();
      if (more) Resume(query, *page);
    }
    EXPECT_EQ(found, odd) << limit;
  }
}

TEST(FilteredScan, ANewerVersionThatFailsHidesAnOlderThatMatches) {
  TestLayers test;
  const ViewPtr view = test.MakeView({{{"k", Timestamp{1}, RowKind::kInline, R"({"a":1})"}}},
                                     {{{"k", Timestamp{2}, RowKind::kInline, R"({"a":2})"}}});
  EXPECT_EQ(test.Range(view, Timestamp{1}, Where("a", "=", "1"))->rows.size(), 1);
  EXPECT_EQ(test.Range(view, Timestamp{2}, Where("a", "=", "1"))->rows.size(), 0);
}

}  // namespace
}  // namespace varve
