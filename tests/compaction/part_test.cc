#include "compaction/part.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

using testing::ElementsAre;

TableInfo Table(std::string first_key, std::string last_key, uint64_t size = 100) {
  return {.size = size, .first_key = std::move(first_key), .last_key = std::move(last_key)};
}

// For each piece, the keys that it covers.
std::vector<std::string> Covered(const std::vector<Part>& pieces) {
  std::vector<std::string> covered;
  for (const Part& piece : pieces) {
    std::string& keys = covered.emplace_back();
    for (char key = 'a'; key <= 'z'; ++key) keys += piece.Covers({&key, 1}) ? std::string{key} : "";
  }
  return covered;
}

const Part kMerge{.sources = {{{Table("a", "z", 1)}, "b", "m"},
                              {{Table("c", "d"), Table("f", "g"), Table("i", "i"), Table("i", "i"),
                                Table("k", "o")}}},
                  .kept = {Table("e", "e"), Table("j", "j")}};

TEST(Divide, GivesEachKeyToOnePieceAndKeepsAKeysTablesTogether) {
  const std::vector<Part> pieces = Divide(kMerge, {}, 1, 100);
  EXPECT_THAT(Covered(pieces), ElementsAre("bcde", "fgh", "ij", "klmno"));
  EXPECT_THAT(pieces[0].kept, ElementsAre(Table("e", "e")));
  EXPECT_THAT(pieces[1].kept, testing::IsEmpty());
  EXPECT_THAT(pieces[2].kept, ElementsAre(Table("j", "j")));
  EXPECT_EQ(pieces[2].first_key(), "i");
}

TEST(Divide, CutsWhereARangeEndsUnlessAPieceWouldBeTooSmall) {
  const std::vector<OwnedRange> ranges = {{""}, {"e"}, {"h"}, {"l"}};
  EXPECT_THAT(Covered(Divide(kMerge, ranges, 1, 1000)), ElementsAre("bcd", "efg", "hijklmno"));
  EXPECT_THAT(Covered(Divide(kMerge, ranges, 150, 1000)), ElementsAre("bcdefg", "hijklmno"));
}

}  // namespace
}  // namespace varve
