// The choice of a start, in a store that misses its own objects (L13).
#include "log/runoff.h"

#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

constexpr ClusterId kCluster{7};

Record StartOf(int64_t number) { return {.position = {{number, 1}, {1}}}; }

std::vector<Round> MakeRounds(Sandbox& box) {
  std::vector<Latch> made;
  EXPECT_TRUE(box.Run(MakeLatches(box.store(), kCluster, 1, 2 * kRounds, made)).ok());
  return TakeRounds(made);
}

class RunoffTest : public testing::Test {
 protected:
  // The number of the start that a new candidate is given, or else what stopped it.
  std::string Stand(int64_t number) {
    Runoff runoff(box_.store(), kCluster, rounds_);
    const auto start = box_.Run(runoff.Choose(StartOf(number)));
    if (!start.ok()) return start.error().message;
    return *start ? std::to_string((*start)->position.epoch.number) : "cut in";
  }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  const std::vector<Round> rounds_ = MakeRounds(box_);
};

TEST_F(RunoffTest, GivesALaterCandidateTheStartThatWasChosen) {
  EXPECT_EQ(Stand(2), "2");
  EXPECT_EQ(Stand(3), "2");
}

TEST_F(RunoffTest, WaitsForAPledgeThatIsOutOfSightAndUsesNoRoundUp) {
  ASSERT_EQ(Stand(2), "2");
  const std::vector<std::string> names = objects_.Names(LatchName(rounds_[0].pledge));
  for (const std::string& name : names) objects_.Hide(name);
  for (size_t i = 0; i < 2 * kRounds; ++i) {
    ASSERT_THAT(Stand(3), testing::HasSubstr("Check its drives"));
  }
  for (const std::string& name : names) objects_.Show(name);
  EXPECT_EQ(Stand(3), "2");
}

TEST_F(RunoffTest, OutlivesLatchesThatWereDestroyedAsTheyWereRaised) {
  ASSERT_EQ(Stand(2), "2");
  objects_.Remove(LatchName(rounds_[0].turnstile));
  objects_.Remove(LatchName(rounds_[0].pledge));
  EXPECT_EQ(Stand(3), "2");
}

// See journal/bugs/rounds-run-out.md.
TEST_F(RunoffTest, OpenBugChoosesNothingOnceEveryRoundWasCutShort) {
  for (const Round& round : rounds_) {
    const SimStore::Trap trap(objects_, {StoreOp::kCreate, LatchName(round.pledge)}, Fate::kFail);
    ASSERT_THAT(Stand(2), testing::HasSubstr("did not answer"));
  }
  EXPECT_THAT(Stand(2), testing::HasSubstr("--store-is-whole"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Stand(2), "2"), "cut short");
}

Task<> Insist(Runoff runoff, int64_t number, std::set<int64_t>& chosen) {
  for (int tries = 0; tries < 50; ++tries) {
    co_await Sleep(Jitter(10ms));
    const auto start = co_await runoff.Choose(StartOf(number));
    if (!start.ok() || !*start) continue;
    chosen.insert((*start)->position.epoch.number);
    co_return;
  }
}

TEST(Runoffs, AgreeWhateverTheStoreDelaysRepeatsOrHides) {
  constexpr uint64_t kSeeds = 500;
  size_t decided = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Sandbox box(seed);
    const std::vector<Round> rounds = MakeRounds(box);
    box.objects().conditions() = {.fault_rate = 0.15, .longest_hold = 50ms};
    std::set<int64_t> chosen;
    TaskScope scope;
    for (int64_t number = 2; number < 6; ++number) {
      scope.Spawn(Insist({box.store(), kCluster, rounds}, number, chosen));
    }
    while (!scope.empty()) {
      for (const std::string& name : box.objects().Names()) {
        box.world().random().Chance(0.2) ? box.objects().Hide(name) : box.objects().Show(name);
      }
      box.RunFor(5ms);
    }
    ASSERT_LE(chosen.size(), 1) << "seed " << seed;
    decided += chosen.size();
  }
  // No claim keeps these rivals apart, so some use up the rounds.
  EXPECT_GT(decided, kSeeds * 9 / 10);
}

}  // namespace
}  // namespace varve::sim
