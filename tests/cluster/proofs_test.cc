#include "cluster/replica/proofs.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

using enum Proof::Source;

constexpr Instant kBegin{1h};

class ProofsTest : public testing::Test {
 protected:
  bool Apply(int64_t slot) { return proofs_.Credit({slot}, {}, freshness_); }

  Proofs proofs_{3};
  Freshness freshness_;
};

TEST_F(ProofsTest, CountsOnlyOnceItsSlotIsApplied) {
  proofs_.Add({kLeader, kBegin, {5}});
  proofs_.Add({kLeader, kBegin + 1s, {7}});
  EXPECT_FALSE(Apply(4));
  EXPECT_TRUE(Apply(6));
  EXPECT_EQ(freshness_.proved_at, kBegin);
  EXPECT_TRUE(Apply(7));
  EXPECT_EQ(freshness_.proved_at, kBegin + 1s);
}

TEST_F(ProofsTest, ThatComesLateTakesNothingBack) {
  proofs_.Add({kLeader, kBegin + 1s, {1}});
  EXPECT_TRUE(Apply(1));
  proofs_.Add({kLeader, kBegin, {1}});
  EXPECT_FALSE(Apply(1));
  EXPECT_EQ(freshness_.proved_at, kBegin + 1s);
}

TEST_F(ProofsTest, FromTheStoreServesRecentButNotLatest) {
  proofs_.Add({kStore, kBegin, {1}});
  Apply(1);
  EXPECT_EQ(freshness_.complete_at, kBegin);
  EXPECT_EQ(freshness_.proved_at, kLongAgo);
}

TEST_F(ProofsTest, ByALeadersWordAloneEndsLagAndServesNoRead) {
  proofs_.Add({kReply, kBegin, {1}});
  Apply(1);
  EXPECT_EQ(freshness_.fresh_at, kBegin);
  EXPECT_EQ(freshness_.complete_at, kLongAgo);
  EXPECT_EQ(freshness_.proved_at, kLongAgo);
}

TEST_F(ProofsTest, TheOldestAndTheNewestOutliveAFullQueue) {
  for (int slot = 1; slot <= 9; ++slot) proofs_.Add({kLeader, kBegin + slot * 1s, {slot}});
  EXPECT_TRUE(Apply(1));
  EXPECT_TRUE(Apply(2));
  EXPECT_FALSE(Apply(8));
  EXPECT_TRUE(Apply(9));
}

}  // namespace
}  // namespace varve
