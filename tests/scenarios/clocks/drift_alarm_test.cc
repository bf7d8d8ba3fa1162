// Clocks that drift apart for minutes look like a freeze (F10).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The node has no word from its leader for ten minutes, and is sent a write just before it has.
std::string WriteAtTheEndOfALongCut(int64_t drift_ppm) {
  TestCluster cluster({.nodes = 1, .node = {.clock = {.drift_ppm = drift_ppm}}});
  TestNode& node = cluster.AddNode(
      {.may_lead = false, .clock = {.drift_ppm = -drift_ppm}, .trust_clock = false});
  cluster.CatchUp();
  node.Isolate();
  node.CutOffFromStore();
  cluster.RunFor(10min);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(100ms);
  cluster.Heal();
  return Outcome(write.get());
}

TEST(Drift, ThatIsSlightIsNoFreeze) { EXPECT_EQ(WriteAtTheEndOfALongCut(100), "OK"); }

TEST(Drift, OpenBugIsTakenForAFreezeAfterALongCut) {
  const std::string outcome = WriteAtTheEndOfALongCut(10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "LAGGING");
}

// The next stamp is as far ahead as in the last test, so an allowance for drift would hide this.
TEST(Drift, HidesNoFreezeAtTheEndOfALongCut) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.CatchUp();
  node.Isolate();
  node.CutOffFromStore();
  cluster.RunFor(10min);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "abandoned"));
  cluster.RunFor(100ms);
  node.FreezeWithClock();
  cluster.RunFor(12s);
  cluster.Put("k", "newer");
  node.Thaw();
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "LAGGING");
  EXPECT_EQ(cluster.leader().Get("k"), "newer");
}

}  // namespace
}  // namespace varve::sim
