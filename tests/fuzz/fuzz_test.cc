#include <filesystem>
#include <fstream>
#include <iterator>

#include <gtest/gtest.h>

#include "tests/fuzz/target.h"

namespace varve::fuzz {
namespace {

class FuzzTarget : public testing::TestWithParam<const Target*> {};

// Otherwise the fuzzer would only ever test a checksum.
TEST_P(FuzzTarget, TakesEachOfItsSeedsAllTheWay) {
  for (const std::string& seed : GetParam()->seeds()) {
    EXPECT_TRUE(GetParam()->run(seed)) << testing::PrintToString(seed);
  }
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTarget, testing::ValuesIn(kTargets),
                         [](const auto& info) { return std::string(info.param->name); });

// Each file's name is its target, a dash, and what it holds.
TEST(Crashers, AreAllRefused) {
  int replayed = 0;
  for (const auto& file : std::filesystem::directory_iterator(VARVE_CRASHERS)) {
    const std::string name = file.path().filename();
    const auto* const* target =
        std::ranges::find(kTargets, name.substr(0, name.find('-')), &Target::name);
    ASSERT_NE(target, kTargets.end()) << name;
    std::ifstream bytes(file.path(), std::ios::binary);
    EXPECT_FALSE((*target)->run({std::istreambuf_iterator(bytes), {}})) << name;
    ++replayed;
  }
  EXPECT_GT(replayed, 0);
}

}  // namespace
}  // namespace varve::fuzz
