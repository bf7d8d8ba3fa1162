// A wall clock that is a little slow should put the cluster's clock behind only once (F7).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The first node back from each power cut has a clock that is 0.4 s slow. Returns a read by the
// date just past the second in which the store leaves the last write in doubt.
std::string ReadByDateAfterColdStarts(int starts) {
  TestCluster cluster;
  TestNode& slow = cluster.node("n0");
  slow.StepWallClock(-400ms);
  cluster.Put("k", "v");
  Timestamp date;
  for (int i = 0; i < starts; ++i) {
    cluster.CutPower();
    cluster.RunFor(2s);
    slow.Restart();
    cluster.Put("k", "v");
    date = cluster.outside().WallTime() + 1200ms;
    cluster.RunFor(2s);
    cluster.node("n1").Restart();
    cluster.node("n2").Restart();
    cluster.RunFor(3s);
  }
  return slow.Get("k", When::Date(date));
}

TEST(ColdStarts, ByASlowClockLeaveDatesReadableAtFirst) {
  EXPECT_EQ(ReadByDateAfterColdStarts(1), "v");
}

TEST(ColdStarts, DoNotAddUpTheErrorOfASlowClock) {
  EXPECT_EQ(ReadByDateAfterColdStarts(3), "v");
  EXPECT_EQ(ReadByDateAfterColdStarts(30), "v");
}

}  // namespace
}  // namespace varve::sim
