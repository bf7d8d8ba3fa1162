// A read by a recent date waits until the log has the evidence for it.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/scenarios/stories.h"
#include "time/read_point.h"

namespace varve::sim {
namespace {

TEST(DateSettling, GoesByTheLogAndNotByTheTimeThatPasses) {
  constexpr Timestamp kDate{1'800'000'000'000'000};
  const Instant began = Instant{} + 1h;
  ReadRequest request{When::Date(kDate), began, began};
  ClusterState state;
  state.calendar.Add({.first = kDate - 1h, .last = kDate - 1h});
  View view{.state = std::make_shared<const ClusterState>(state),
            .applied = {kDate + 1s},
            .applied_by = began,
            .leadership = std::make_shared<const Leadership>()};
  EXPECT_TRUE(ChooseTimestamp(request, view, began, true).Is(ErrorCode::kNotYet));
  EXPECT_TRUE(ChooseTimestamp(request, view, began + 2s, true).Is(ErrorCode::kNotYet));

  view.applied = {kDate + 1100ms};
  view.applied_by = began + 6s;
  view.dated_ts = kDate;
  EXPECT_TRUE(ChooseTimestamp(request, view, began + 6s, true).ok());
}

TEST(DateSettling, IsAwaitedByANodeThatReadsTheEndOfAnOutageBeforeItHearsTheLeader) {
  // In about half of the seeds, the follower reads the batch before it finds the end of the log.
  int read_while_behind = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster({.nodes = 1, .seed = seed});
    TestNode& follower = cluster.AddNode({.may_lead = false});
    follower.Put("k", "v");
    for (TestNode& node : cluster.nodes()) node.CutOffFromStore();
    cluster.RunFor(4s);
    const Timestamp date = cluster.outside().WallTime();
    cluster.RunFor(4s);
    cluster.Heal();
    follower.Isolate();
    cluster.WaitUntil([&] { return follower.view()->applied_ts() > date; }, "a later batch");
    ASSERT_LT(follower.view()->dated_ts, date);
    if (follower.view()->Lag(follower.view()->applied_by) > kMaxLag) ++read_while_behind;
    EXPECT_EQ(follower.Get("k", When::Date(date)), "v");
  }
  EXPECT_GT(read_while_behind, 0);
}

TEST(PinFromAStall, OpenBugKeepsNoDateUntilItLanded) {
  TestCluster cluster({.nodes = 1, .settings = {.retention = 1s, .lease = 10s}});
  TestNode& node = cluster.leader();
  cluster.RunFor(5s);
  cluster.Put("k", "old");
  cluster.store().SetStalled(true);
  auto pin = node.SubmitAsync(AddPin{AddPin::kNow, 1min});
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "late"));
  cluster.RunFor(1s);
  const Timestamp date = cluster.outside().WallTime();
  cluster.RunFor(1500ms);
  cluster.store().SetStalled(false);
  ASSERT_LT(pin.get()->ts, date);
  ASSERT_EQ(Outcome(write.get()), "OK");
  cluster.RunFor(5s);
  cluster.Cycle(2);
  const std::string seen = node.Get("k", When::Date(date));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen, "old"), "TOOOLD");
}

}  // namespace
}  // namespace varve::sim
