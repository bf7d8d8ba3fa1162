// Faults of the store that fresh reads should outlast, since the whole panel stays up.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

// Each story ends well inside the 30 s for which a panel vouches without the store.
class SoundPanel : public DeputiesTest {
 protected:
  SoundPanel() { cluster_.RunFor(3s); }

  void ExpectReadsToHaveStopped() {
    const std::string fresh = leader().Get("k");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fresh, "old"), "LAGGING");
  }
};

TEST_F(SoundPanel, OpenBugStopsReadsInAStallOnceADeputysLinkIsReset) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(2s);
  ASSERT_EQ(leader().Get("k"), "old");
  cluster_.network().BreakLinks(deputy(0).name());
  cluster_.RunFor(12s);
  ExpectReadsToHaveStopped();
}

TEST_F(SoundPanel, OpenBugIsDismissedInAStoreWithNoRoom) {
  cluster_.store().SetCapacity(0);
  cluster_.RunFor(22s);
  ExpectReadsToHaveStopped();
}

TEST_F(SoundPanel, OpenBugStopsReadsInAStallOnceRefusalsPileUp) {
  cluster_.store().SetStalled(true);
  std::deque<TestClient> writers;
  while (writers.size() < 400) {
    TestClient& writer = writers.emplace_back(cluster_.nodes()[writers.size() % 5].Connect());
    for (int i = 0; i < 900; ++i) writer.SubmitAsync(Write(OpKind::kPut, "w"));
    cluster_.RunFor(50ms);
  }
  cluster_.RunFor(4s);
  ExpectReadsToHaveStopped();
}

}  // namespace
}  // namespace varve::sim
