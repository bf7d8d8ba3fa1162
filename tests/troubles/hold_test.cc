// The checker takes a node's word that a write took effect late only if clients saw nothing else.
#include <gmock/gmock.h>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

Timestamp At(Duration clock) { return Timestamp{} + clock; }

// The cluster's clock says the true time until it steps.
class Hold : public testing::Test {
 protected:
  Hold() {
    Sight(0s, 0s);
    AddWrite(1s, At(1s), 1s);
  }

  void AddWrite(WorldTime sent, Timestamp ts, WorldTime answered) {
    Write& write = history_.writes.emplace_back(Write{.committed = ts});
    write.copies.push_back(&history_.operations.emplace_back(
        Operation{.call = CommitCall{&write, {ts}}, .sent = sent, .answered = answered}));
  }

  void Sight(Duration clock, Duration gained) {
    history_.gains[At(clock)] = {gained, gained};
    history_.readings[At(clock)] = gained;
  }

  // What is wrong with a read that gave `ts` for an age of 1 s, and was answered at `when`.
  std::vector<std::string> Judge(Timestamp ts, WorldTime when) {
    history_.operations.push_back({.call = GetCall{.when = When::Ago(1s), .answer = {.ts = ts}},
                                   .connection = 1,
                                   .sent = when,
                                   .answered = when});
    CheckReads(history_, Truth(history_));
    return history_.violations;
  }

  static auto IsFalse() { return Contains(HasSubstr("leaves out a late write")); }

  History history_;
};

TEST_F(Hold, StandsIfNoClientSawTheWriteMeanwhile) {
  AddWrite(10s, At(10s), 13s);
  history_.holds[At(10s - 1us)] = At(13s);
  EXPECT_THAT(Judge(At(10s - 1us), 13s), IsEmpty());
}

TEST_F(Hold, IsShorterByAStepWithinIt) {
  AddWrite(10s, At(10s), 11s);
  Sight(12500ms, 2s);
  history_.holds[At(10s - 1us)] = At(13s);
  EXPECT_THAT(Judge(At(10s - 1us), 12s), IsEmpty());
}

TEST_F(Hold, IsNoShorterForAStepJustAfterIt) {
  AddWrite(10s, At(10s), 11s);
  Sight(20s, 6s);
  history_.holds[At(10s - 1us)] = At(13s);
  EXPECT_THAT(Judge(At(10s - 1us), 13s), IsFalse());
}

TEST_F(Hold, IsNoShorterForAnUndatedStepBeforeIt) {
  Sight(9s, 5s);
  history_.gains[At(9s)].least = 0s;
  AddWrite(5s, At(10s), 6s);
  history_.holds[At(10s - 1us)] = At(13s);
  EXPECT_THAT(Judge(At(10s - 1us), 8s), IsFalse());
}

TEST_F(Hold, OfAWholeLineIsCheckedAgainstTheWritesThatItLeavesOut) {
  AddWrite(10s, At(10s), 11s);
  history_.late_runs[At(5s)] = {.until = At(20s), .held = 3s};
  EXPECT_THAT(Judge(At(9900ms), 13900ms), IsFalse());
}

TEST_F(Hold, IsNoShorterForAWriteThatTookLongToReachTheLeader) {
  AddWrite(7s, At(10s), 11s);
  for (Duration now{}; now < 20s; now += kLongestLook) history_.clocks.push_back({now, At(now)});
  history_.holds[At(10s - 1us)] = At(13s);
  EXPECT_THAT(Judge(At(10s - 1us), 13s), IsFalse());
}

}  // namespace
}  // namespace varve::sim
