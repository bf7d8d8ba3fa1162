// While a panel sits, a write with MAXTS makes nothing wait for the store (M1), and its timestamp
// settles it whatever was frozen (M2). `LateLanding` has what it shares with NOTAFTER.
#include <ranges>

#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class MaxTs : public testing::Test {
 protected:
  // Only the first node may lead, so no successor settles what it leaves in doubt.
  MaxTs() {
    cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
    for (int i = 0; i < 2; ++i) cluster_.AddNode({.may_lead = false, .trust_clock = false});
    cluster_.RunFor(8s);
  }

  Commit Booking(Duration left, DeadlineKind kind = DeadlineKind::kMaxTs) {
    Commit commit = Write(OpKind::kPut, "k", "booked");
    AddDeadline(commit, {cluster_.Put("k", "old") + left, kind});
    cluster_.CatchUp();
    return commit;
  }

  // The first so many nodes, of which the leader is the first. No clock of theirs shows it.
  void Freeze(size_t nodes, Duration length) {
    const auto frozen = cluster_.nodes() | std::views::take(nodes);
    for (TestNode& node : frozen) node.FreezeWithClock();
    cluster_.RunFor(length);
    for (TestNode& node : frozen) {
      node.process().StepWallClock(-length);
      node.Thaw();
    }
  }

  TestCluster cluster_{
      {.nodes = 1,
       .settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = 10s, .deputies = 2},
       .node = {.trust_clock = false}}};
  TestNode& leader_ = cluster_.leader();
};

TEST_F(MaxTs, LeavesFreshReadsQuickThroughAStallUntilItHasPassed) {
  const Commit booking = Booking(6s);
  SimStore::Trap stall(cluster_.store(), {}, Fate::kHold);
  auto write = leader_.SubmitAsync(booking);
  for (int i = 0; i < 50; ++i) {
    auto read = cluster_.nodes()[i % 3].GetAsync("k");
    cluster_.RunFor(100ms);
    ASSERT_TRUE(read.ready());
    EXPECT_EQ(read.get(), "old");
  }
  cluster_.RunFor(1s);
  auto read = leader_.GetAsync("k");
  cluster_.RunFor(1s);
  stall.Release();
  EXPECT_EQ(read.get(), "booked");
}

TEST_F(MaxTs, NeedsNoDateFromTheStoreUnlessItHasANotAfterToo) {
  Commit booking = Booking(1min);
  const SimStore::Trap dates(cluster_.store(), {.op = StoreOp::kGet, .prefix = "cluster"},
                             Fate::kFail);
  EXPECT_EQ(Outcome(cluster_.follower().Submit(booking)), "OK");
  AddDeadline(booking, {*booking.not_after + 1min, DeadlineKind::kNotAfter});
  EXPECT_EQ(Outcome(cluster_.follower().Submit(booking)), "OVERLOADED");
}

TEST_F(MaxTs, IsRefusedAfterAFreezeThatOnlyOneDeputySaw) {
  const Commit booking = Booking(1s);
  Freeze(2, 1s + kDeadlineSlack);
  EXPECT_THAT(Outcome(leader_.Submit(booking)), testing::AnyOf("LATE", "OVERLOADED"));
}

TEST_F(MaxTs, HoldsUpReadsAfterAFreezeThatOnlyOneDeputySaw) {
  const Commit booking = Booking(1s);
  SimStore::Trap record(cluster_.store(), Creates("log/", leader_), Fate::kHold);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(50ms);
  Freeze(2, 1s + kDeadlineSlack);
  auto read = leader_.GetAsync("k");
  cluster_.RunFor(200ms);
  record.Release();
  EXPECT_EQ(read.get(), "booked");
}

TEST_F(MaxTs, HoldsUpAReadThatCameBetweenAThawAndItsVerdict) {
  int committed = 0;
  for (Duration head_start = 100us; head_start <= 1ms; head_start += 100us) {
    const Commit booking = Booking(1s);
    SimStore::Trap record(cluster_.store(), Creates("log/", leader_), Fate::kHold);
    // The deputies vouch before the freeze, and that reaches the leader after the read does.
    for (size_t i : {1, 2}) cluster_.Block(cluster_.nodes()[i], leader_);
    auto write = leader_.SubmitAsync(booking);
    cluster_.RunFor(1ms);
    Freeze(1, 1s + kDeadlineSlack);
    auto read = leader_.GetAsync("k");
    cluster_.RunFor(head_start);
    cluster_.Heal();
    cluster_.RunFor(200ms);
    record.Release();
    const bool commits = write.get().ok();
    EXPECT_EQ(read.get(), commits ? "booked" : "old");
    committed += commits ? 1 : 0;
    leader_.process().StepWallClock(1s + kDeadlineSlack);
    cluster_.RunFor(80s);
  }
  EXPECT_GT(committed, 0);
}

TEST_F(MaxTs, IsSettledByItsTimestampThoughTheWholePanelWasFrozen) {
  const Commit booking = Booking(1s);
  Freeze(3, 1s + kDeadlineSlack);
  auto read = cluster_.nodes()[1].GetAsync("k", *booking.not_after);
  const bool committed = leader_.Submit(booking).ok();
  EXPECT_EQ(read.get(), committed ? "booked" : "old");
  EXPECT_EQ(Outcome(leader_.Submit(booking)), "LATE");
}

}  // namespace
}  // namespace varve::sim
