#include <cstdlib>

#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

void LeadWithUnsoundState() {
  setenv("VARVE_PLANTED_BUG", "seals_unsound_state", 1);  // NOLINT(concurrency-mt-unsafe)
  TestCluster().Put("k", "v");
}

TEST(UnsoundBatch, EndsItsLeaderBeforeItReachesTheLog) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process has yet to read the variable.
  EXPECT_DEATH(LeadWithUnsoundState(), "writes only a batch that nodes will apply");
}

}  // namespace
}  // namespace varve::sim
