// A trouble in a run's history must last as long as it holds its node up. If it ends early, the
// simulator fails a seed in which the node did nothing wrong.
#include <gtest/gtest.h>

#include "sim/run/stage.h"

namespace varve::sim {
namespace {

// How long before a held task really goes on the history says that it does.
WorldTime UnnotedPartOfAHold(int64_t drift_ppm) {
  Stage stage(1, {});
  Process& process = stage.world().AddProcess("node", {.drift_ppm = drift_ppm});
  stage.hooks().SetStalls([](Process&) -> Duration { return 8s; });
  const Executor::Enter enter(process.executor());
  const Future<Done> hold = stage.hooks().Pause("election.before_claim");
  EXPECT_TRUE(stage.world().RunUntil([&] { return hold.ready(); }));
  EXPECT_EQ(stage.history.troubles.back().harm, Harm::kTaskHeld);
  return stage.world().now() - stage.history.troubles.back().to;
}

TEST(HeldTask, IsNotedForItsTrueLengthOnAnyClock) {
  for (const int64_t drift_ppm : {-10'000, 0, 10'000}) {
    EXPECT_LT(std::chrono::abs(UnnotedPartOfAHold(drift_ppm)), 1ms) << drift_ppm;
  }
}

// A node fails to read a root, and asks for `next` at once. Returns how long the history says that
// the failure lasts.
WorldTime NotedLengthOfAFailure(const std::string& next) {
  Stage stage(1, {});
  Process& process = stage.world().AddProcess("node");
  const Executor::Enter enter(process.executor());
  const std::unique_ptr<Store> store = stage.store().Connect(process);
  const SimStore::Trap failing(stage.store(), {StoreOp::kGet, "roots/", "node", 1}, Fate::kFail);
  for (const std::string& name : {std::string("roots/1"), next}) {
    const Future<Result<Bytes>> get = store->Get(name, {.lane = Lane::kLog});
    EXPECT_TRUE(stage.world().RunUntil([&] { return get.ready(); }));
  }
  for (const Trouble& trouble : stage.history.troubles) {
    if (trouble.harm == Harm::kStoreFailed) return trouble.to - trouble.from;
  }
  throw std::runtime_error("no failure was noted");
}

TEST(FailedRead, IsNotedForTheFollowersPause) {
  EXPECT_GE(NotedLengthOfAFailure("roots/2"), kLongestRetryPause);
}

// One failure must not excuse a node that idles while the store would answer it.
TEST(FailedRead, IsNotedOnlyUntilItsNodeAsksAgain) {
  EXPECT_LT(NotedLengthOfAFailure("roots/1"), 10ms);
}

}  // namespace
}  // namespace varve::sim
