// Faults of the store that fresh reads should outlast, since the whole panel stays up.
#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

// Each story ends well inside the 30 s for which a panel vouches without the store.
class SoundPanel : public DeputiesTest {
 protected:
  SoundPanel() { cluster_.RunFor(3s); }

  void ExpectReadsToGoOn() {
    for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k"), "old") << node.name();
  }
};

TEST_F(SoundPanel, OutlastsTheResetOfALinkInAStall) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(2s);
  ASSERT_EQ(leader().Get("k"), "old");
  cluster_.network().BreakLinks(deputy(0).name());
  cluster_.RunFor(12s);
  ExpectReadsToGoOn();
}

TEST_F(SoundPanel, OutlastsAStoreWithNoRoom) {
  cluster_.store().SetCapacity(0);
  cluster_.RunFor(22s);
  ExpectReadsToGoOn();
}

// Another program takes the room as it is freed, but a claim is small and may be quicker.
TEST_F(SoundPanel, OutlastsAStoreWithRoomOnlyForAClaim) {
  SimStore& store = cluster_.store();
  store.SetCapacity(0);
  Pause pause("election.before_claim");
  for (int step = 0; step < 2000; ++step) {
    cluster_.RunFor(10ms);
    if (pause.parked() == 0) continue;
    const SimStore::Trap records(store, Creates("log/", leader()), Fate::kHold);
    store.SetCapacity(store.UsedBytes() + 4 * kKiB);
    pause.Release();
    cluster_.RunFor(100ms);
    store.SetCapacity(0);
    break;
  }
  cluster_.RunFor(2s);
  ExpectReadsToGoOn();
  store.SetCapacity(kGiB);
  cluster_.RunFor(20s);
  cluster_.Put("k", "new");
}

TEST_F(SoundPanel, LogsThatTheStoreHasStalled) {
  cluster_.store().SetStalled(true);
  EXPECT_THAT(CaptureLog([this] { cluster_.RunFor(8s); }),
              testing::HasSubstr("the store has taken no record"));
}

TEST_F(SoundPanel, OutlastsAFloodOfWritesInAStall) {
  cluster_.store().SetStalled(true);
  std::deque<TestClient> writers;
  while (writers.size() < 400) {
    TestClient& writer = writers.emplace_back(cluster_.nodes()[writers.size() % 5].Connect());
    for (int i = 0; i < 900; ++i) writer.SubmitAsync(Write(OpKind::kPut, "w"));
    cluster_.RunFor(50ms);
  }
  cluster_.RunFor(4s);
  ExpectReadsToGoOn();
}

}  // namespace
}  // namespace varve::sim
