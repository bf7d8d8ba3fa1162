#include "table/summary.h"

#include <gtest/gtest.h>

#include "tests/table/test_storage.h"

namespace varve {
namespace {

bool Matches(std::vector<Section> sections, const TestRows& rows) {
  SummaryCheck check(std::move(sections));
  for (const TestRow& row : rows) check.Add(row.view());
  return check.Passed();
}

class SummaryTest : public testing::Test {
 protected:
  std::vector<Section> Read(const TableInfo& table) {
    return *test_.box().Run(ReadSections(test_.storage(), table));
  }

  TestStorage test_{{.skip_rows = 2}};
  const TestRows rows_ = {{"a", Timestamp{9}, RowKind::kDelete},
                          {"b", Timestamp{8}, RowKind::kDelete},
                          {"b", Timestamp{3}},
                          {"c", Timestamp{5}, RowKind::kDelete},
                          {"d", Timestamp{6}}};
  const TableInfo table_ = test_.WriteRun(rows_).front();
};

TEST_F(SummaryTest, BytesAreAsDocumented) {
  const std::string bytes(test_.objects().Read(TestStorage::Name(table_))->view());
  const Block root = Block::Of(std::string_view(bytes).substr(RootPiece(table_).offset));
  ASSERT_EQ(root.tail().size(), 8);
  const uint64_t size =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(root.tail().data()));
  const Piece piece = TablePiece(table_, root.offset(0) - size, root.offset(0));
  const Bytes block =
      *Block::Decode(test_.storage().cluster, piece, Bytes(bytes.substr(piece.offset, size)));

  EXPECT_EQ(fmt::format(
                "{:02x}",
                fmt::join(std::as_bytes(std::span(block.view().substr(kBlockChecksumBytes))), "")),
            "0102000000000000000200000010000000"    // Version, count and sizes,
            "000000000000000001030000000000000001"  // four columns' bases and widths,
            "000000000000000001000000000000000001"
            "000102"                              // suffix bounds,
            "0002"                                // oldest timestamps,
            "0001"                                // kinds,
            "000810"                              // extent bounds,
            "6264"                                // last keys
            "09000000000000000600000000000000");  // and newest timestamps.
}

TEST_F(SummaryTest, SectionsEndBetweenKeysAndAShortTableHasNone) {
  EXPECT_EQ(Read(table_), (std::vector<Section>{{Timestamp{3}, Timestamp{9}, true, "b"},
                                                {Timestamp{5}, Timestamp{6}, false, "d"}}));
  EXPECT_TRUE(Read(test_.WriteRun({rows_.begin(), rows_.begin() + 3}).front()).empty());
}

TEST_F(SummaryTest, CheckFindsAnyFieldThatIsWrong) {
  EXPECT_TRUE(Matches(Read(table_), rows_));
  EXPECT_TRUE(Matches({}, rows_));

  using Sections = std::vector<Section>;
  for (const auto damage : std::initializer_list<void (*)(Sections&)>{
           [](Sections& sections) { sections[0].oldest_ts = Timestamp{4}; },
           [](Sections& sections) { sections[1].newest_ts = Timestamp{5}; },
           [](Sections& sections) { sections[1].all_deleted = true; },
           [](Sections& sections) { sections[0].last_key = "a"; },
           [](Sections& sections) { sections.pop_back(); },
           [](Sections& sections) { sections.push_back({.last_key = "e"}); }}) {
    Sections sections = Read(table_);
    damage(sections);
    EXPECT_FALSE(Matches(sections, rows_));
  }
}

}  // namespace
}  // namespace varve
