#include "flow/hedge_timer.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

TEST(HedgeTimer, WaitsALittleLongerThanMostAnswersTake) {
  HedgeTimer timer;
  EXPECT_EQ(timer.patience(), 200ms);
  for (int answer = 0; answer < 200; ++answer) timer.Record(answer % 2 == 0 ? 40ms : 60ms);
  EXPECT_GT(timer.patience(), 60ms);
  EXPECT_LT(timer.patience(), 100ms);
  for (int answer = 0; answer < 200; ++answer) timer.Record(1ms);
  EXPECT_EQ(timer.patience(), HedgeTuning().least_patience);
}

TEST(HedgeTimer, OneStallDoesNotKeepTheNextFromBeingHedged) {
  HedgeTimer timer;
  for (int answer = 0; answer < 200; ++answer) timer.Record(15ms);
  timer.Record(3s);
  EXPECT_LT(timer.patience(), 50ms);
}

TEST(HedgeTimer, KeepsSomeHedgesForRequestsThatAreLongOverdue) {
  HedgeTimer timer({.most_saved = 1, .reserved = 1});
  EXPECT_TRUE(timer.Spend(1));
  EXPECT_FALSE(timer.Spend(1));
  EXPECT_TRUE(timer.Spend(2));
  EXPECT_FALSE(timer.Spend(8));
}

TEST(HedgeTimer, HedgesAreEarnedByAnswersAndFewAreSaved) {
  HedgeTimer timer({.answers_per_hedge = 5, .most_saved = 3});
  const auto hedges_after = [&timer](int answers) {
    for (int answer = 0; answer < answers; ++answer) timer.Record(1ms);
    int hedges = 0;
    while (timer.Spend()) ++hedges;
    return hedges;
  };
  EXPECT_EQ(hedges_after(0), 3);
  EXPECT_EQ(hedges_after(4), 0);
  EXPECT_EQ(hedges_after(1), 1);
  EXPECT_EQ(hedges_after(1000), 3);
}

TEST(HedgeTimer, HedgesCostNothingIfOneIsAnsweredInTheUsualTime) {
  const auto hedges_left = [](Duration took) {
    HedgeTimer timer({.most_saved = 3});
    EXPECT_TRUE(timer.Spend() && timer.Spend());
    timer.Record(took, 2);
    int hedges = 0;
    while (timer.Spend()) ++hedges;
    return hedges;
  };
  EXPECT_EQ(hedges_left(100ms), 3);
  EXPECT_EQ(hedges_left(1s), 1);
}

}  // namespace
}  // namespace varve
