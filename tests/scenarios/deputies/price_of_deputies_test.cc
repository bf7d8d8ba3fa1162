// Outages that a cluster with deputies still has.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

using WithDeputies = DeputiesTest;

TEST_F(WithDeputies, OpenBugFreshReadsEndInALongStallOfTheStore) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(20s);
  EXPECT_EQ(other().Get("k"), "old");
  cluster_.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(other().Get("k"), "old"), "LAGGING");
}

TEST_F(WithDeputies, OpenBugNobodySucceedsAPanelThatIsGone) {
  for (TestNode* member : seated_) member->Kill();
  cluster_.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AnOtherLeads()), "AnOtherLeads");
}

}  // namespace
}  // namespace varve::sim
