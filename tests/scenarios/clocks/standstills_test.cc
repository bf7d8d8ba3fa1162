// Time in which nobody writes the log expires no pin and no history (F7).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

enum class Outage : uint8_t { kStore, kStoreWithDeputies, kEveryNode };

class Standstill : public testing::TestWithParam<Outage> {
 protected:
  void StandStill(Duration length = 1min, Duration then_run = 10s) {
    if (GetParam() == Outage::kEveryNode)
      std::ranges::for_each(cluster_.nodes(), &TestNode::Freeze);
    cluster_.store().SetStalled(GetParam() != Outage::kEveryNode);
    cluster_.RunFor(length);
    cluster_.store().SetStalled(false);
    std::ranges::for_each(cluster_.nodes(), &TestNode::Thaw);
    cluster_.RunFor(then_run);
  }
  Timestamp Overwrite() {
    cluster_.RunFor(5s);
    const Timestamp old = cluster_.Put("k", "old");
    cluster_.Put("k", "new");
    return old;
  }
  void ExpectKeptForAWhile(Timestamp old) {
    EXPECT_EQ(cluster_.leader().Get("k", When::At(old)), "old");
    cluster_.RunFor(20s);
    EXPECT_EQ(cluster_.leader().Get("k", When::At(old)), "TOOOLD");
  }

  TestCluster cluster_{
      {.settings = {.retention = 20s,
                    .checkpoint_interval = 1s,
                    .deputies = GetParam() == Outage::kStoreWithDeputies ? 2U : 0U},
       .node = {.trust_clock = false}}};
};

TEST_P(Standstill, UsesUpNoRetention) {
  const Timestamp old = Overwrite();
  StandStill();
  ExpectKeptForAWhile(old);
}

TEST_P(Standstill, ExpiresNoPin) {
  const Timestamp old = Overwrite();
  cluster_.Pin(old, 20s);
  cluster_.Set("retention", 1s);
  StandStill();
  ExpectKeptForAWhile(old);
}

TEST_P(Standstill, ThatRecursExpiresNoPin) {
  const Timestamp old = Overwrite();
  cluster_.Set("lease", 10s);
  cluster_.Pin(old, 20s);
  cluster_.Set("retention", 1s);
  for (int i = 0; i < 25; ++i) {
    std::ranges::for_each(cluster_.nodes(), &TestNode::Freeze);
    StandStill(2s, /*then_run=*/100ms);
  }
  cluster_.RunFor(3s);
  ExpectKeptForAWhile(old);
}

INSTANTIATE_TEST_SUITE_P(All, Standstill,
                         testing::Values(Outage::kStore, Outage::kStoreWithDeputies,
                                         Outage::kEveryNode));

}  // namespace
}  // namespace varve::sim
