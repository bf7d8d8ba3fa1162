#include "sequencer/cut_policy.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

class Cuts : public testing::Test {
 protected:
  Cuts() {
    state_.settings.checkpoint_interval = 30s;
    EXPECT_EQ(Seal(0s), "cuts");
    policy_.OnCutApplied();
  }

  // What the batch does that is sealed so much later.
  std::string Seal(Duration later, CutPolicy::Sealing sealing = {}, bool frees_room = false) {
    sealing.at = now_ += later;
    if (!policy_.MovesHorizons(sealing)) return "nothing";
    return policy_.OnHorizonsMoved(sealing, [&] { return frees_room; }) ? "cuts" : "moves";
  }

  Instant now_ = Instant{} + 1h;
  ClusterState state_;
  CutPolicy policy_{state_, kMiB};
};

TEST_F(Cuts, ComeAtEachIntervalOrWhenAskedFor) {
  EXPECT_EQ(policy_.due_at(), now_ + 30s);
  EXPECT_EQ(Seal(29s), "nothing");
  EXPECT_EQ(Seal(1s), "cuts");
  policy_.Ask(Timestamp{7});
  EXPECT_EQ(Seal(1ms), "cuts");
  EXPECT_EQ(Seal(1ms), "nothing");
  EXPECT_EQ(policy_.asked_ts(), Timestamp{7});
}

TEST_F(Cuts, ComeEarlyForALargeGenerationButOneAtATime) {
  const CutPolicy::Sealing large{.has_verdicts = true, .newest_bytes = kMiB};
  EXPECT_EQ(Seal(1s, {.newest_bytes = kMiB}), "nothing");
  EXPECT_EQ(Seal(1s, large), "cuts");
  EXPECT_EQ(Seal(1s, large), "nothing");
  policy_.OnCutApplied();
  EXPECT_EQ(Seal(1s, large), "cuts");
}

TEST_F(Cuts, WaitWhileManyGenerationsAwaitACheckpoint) {
  EXPECT_EQ(Seal(30s, {.generations = 8}), "moves");
  EXPECT_EQ(Seal(1ms, {.generations = 7}), "cuts");
}

TEST_F(Cuts, AreMadeInAFullStoreTwiceAndThenOnlyToFreeRoom) {
  state_.store_full = true;
  policy_.OnFullnessChanged();
  for (const Duration later : {0s, 2s}) {
    EXPECT_EQ(Seal(later), "cuts");
    policy_.OnCutApplied();
  }
  EXPECT_EQ(Seal(2s), "moves");
  EXPECT_EQ(Seal(2s, {.generations = 2}, /*frees_room=*/true), "moves");
  EXPECT_EQ(Seal(2s, {}, /*frees_room=*/true), "cuts");
}

}  // namespace
}  // namespace varve
