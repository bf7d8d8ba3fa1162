// Which node is the home of a unit, and how many copies run at once.
#include <set>

#include <gmock/gmock.h>

#include "cache/copies/copy_window.h"
#include "cache/peers/ring.h"
#include "tests/cache/pieces.h"

namespace varve {
namespace {

TEST(CopyWindow, ShrinksWhileSlicesAreLateButNotWithALongBacklog) {
  const CopyTuning tuning;
  CopyWindow window(tuning);
  const auto size_after = [&](const std::string& peer, Duration wait, bool full = true) {
    for (int slice = 0; slice < 5000; ++slice) window.Record({}, peer, wait, full);
    return window.Size(0);
  };
  EXPECT_EQ(size_after("near", 1ms), 16);
  EXPECT_EQ(size_after("far", 30ms), 16) << "that peer is merely distant";
  EXPECT_EQ(size_after("near", 30ms), 2);
  EXPECT_EQ(window.Size(10 * kGiB), 16);
  EXPECT_EQ(size_after("near", 5ms), 16);
  EXPECT_LE(size_after("near", 5ms, /*full=*/false), 4);
}

TEST(Ring, SpreadsUnitsEvenlyAndANewcomerTakesOnlyFromOthers) {
  Ring ring("10.0.0.1:8400");
  for (int peer = 2; peer <= 16; ++peer) ring.SetPresent(fmt::format("10.0.0.{}:8400", peer), true);
  const auto home_of = [&ring](uint64_t unit) {
    const Placement placement =
        ring.Place(Part(WholeObject(unit / 32, 32 * kMiB), unit % 32 * kMiB, kMiB));
    return placement.home ? "self" : *placement.peer;
  };
  std::vector<std::string> homes;
  while (homes.size() < 16'000) homes.push_back(home_of(homes.size()));
  for (const std::string& home : std::set(homes.begin(), homes.end())) {
    EXPECT_NEAR(std::ranges::count(homes, home), 1000, 150);
  }
  ring.SetPresent("newcomer", true);
  for (uint64_t unit = 0; unit < homes.size(); ++unit) {
    ASSERT_THAT(home_of(unit), testing::AnyOf(homes[unit], "newcomer"));
  }
}

}  // namespace
}  // namespace varve
