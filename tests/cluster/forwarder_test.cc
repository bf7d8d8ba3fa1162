#include "cluster/forwarding/forwarder.h"

#include <gtest/gtest.h>

#include "tests/base/manual_executor.h"

namespace varve {
namespace {

constexpr ClusterTime kNow{Timestamp{} + 1000h, 7s};

// How long the leader is given for the command, by the one deadline that every release reads.
Duration TimeGiven(Command command, bool leader_is_old) {
  ManualExecutor executor;
  const Executor::Enter enter(executor);
  ViewCell views;
  views.Publish(
      std::make_shared<View>(View{.applied = kNow, .leadership = std::make_shared<Leadership>()}));
  const Freezes freezes(views, nullptr);
  const Tuning tuning;
  Forwarder forwarder(views, freezes, tuning);
  std::vector<Proposal> sent;
  forwarder.Connect([&](Forward forward) { sent = std::move(forward.proposals); },
                    WriteGate::Route::kLink, leader_is_old);
  forwarder.Submit({{.proposal = {.command = std::move(command)},
                     .arrived = Now(),
                     .deadline = Now() + 4s + Submission::kVerdictTime}});
  return sent.at(0).steady_deadline - kNow.steady();
}

TEST(Forwarder, HoldsAnOldLeaderToEachDeadlineThatItCannotRead) {
  for (const Duration left : {-1s, 1s}) {
    const Timestamp ts = kNow.ts + left;
    for (const Command& command :
         {Command(Commit{.token = "t", .not_after = Timestamp::Max(), .copy_not_after = ts}),
          Command(RemovePin{.not_after = ts}), Command(Configure{.not_after = ts})}) {
      EXPECT_EQ(TimeGiven(command, /*leader_is_old=*/true), left);
      EXPECT_EQ(TimeGiven(command, /*leader_is_old=*/false), 4s);
    }
  }
}

TEST(Forwarder, GivesAnOldLeaderTheUsualTimeForOtherCommands) {
  for (const Command& command : {Command(Commit{}), Command(Commit{.not_after = kNow.ts}),
                                 Command(RemovePin{.not_after = Timestamp::Max()})}) {
    EXPECT_EQ(TimeGiven(command, /*leader_is_old=*/true), 4s);
  }
}

}  // namespace
}  // namespace varve
