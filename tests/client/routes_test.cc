#include "client/routes.h"

#include <cmath>
#include <map>

#include <gmock/gmock.h>

#include "base/split_mix.h"

namespace varve::client {
namespace {

TEST(Routes, AKeyGoesByItsRangeOrElseByItsSlot) {
  const Result<Routes> routes = Routes::Parse(
      "*3\r\n*1\r\n*3\r\n+n\r\n+a:1\r\n+follower\r\n"
      "*3\r\n*2\r\n$0\r\n\r\n+a:1\r\n*2\r\n+1\r\n$-1\r\n*2\r\n+m\r\n+b:1\r\n"
      "*3\r\n+c:1\r\n$-1\r\n+d:1\r\n");
  ASSERT_TRUE(routes.ok());
  EXPECT_EQ(routes->OwnerOf("0"), "a:1");
  EXPECT_EQ(routes->OwnerOf("m"), "b:1");
  EXPECT_EQ(routes->OwnerOf("123456789"), "d:1");
  EXPECT_EQ(routes->OwnerOfRange("123456789"), "");
  EXPECT_EQ(Routes().OwnerOf("m"), "");
  EXPECT_FALSE(Routes::Parse("+OK\r\n").ok());
}

TEST(HotKeys, NoKeySwampsItsOwnerAndColdOnesAreRouted) {
  constexpr int kReads = 200'000;
  HotKeys hot_keys;
  SplitMix random(1);
  std::map<int64_t, int> routed;
  int cold_but_spread = 0;
  for (int read = 0; read < kReads; ++read) {
    // About Zipf's law, over 40 million keys.
    const auto rank = static_cast<int64_t>(std::pow(4e7, random.Fraction()));
    if (!hot_keys.IsHot(fmt::to_string(rank))) {
      ++routed[rank];
    } else if (rank > 100) {
      ++cold_but_spread;
    }
  }
  for (const auto& [rank, reads] : routed) EXPECT_LT(reads, kReads / 100) << rank;
  EXPECT_LT(cold_but_spread, kReads / 200);
}

}  // namespace
}  // namespace varve::client
