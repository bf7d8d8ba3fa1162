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

TEST_P(FuzzTarget, RefusesWhatOnceCrashedIt) {
  for (const std::string& input : GetParam()->crashers()) {
    EXPECT_FALSE(GetParam()->run(input)) << testing::PrintToString(input);
  }
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTarget, testing::ValuesIn(kTargets),
                         [](const auto& info) { return std::string(info.param->name); });

}  // namespace
}  // namespace varve::fuzz
