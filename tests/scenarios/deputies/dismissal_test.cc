// How the lead changes hands when the log names deputies (D3, D4).
#include <gtest/gtest-spi.h>

#include "base/envelope.h"
#include "cluster/takeover.h"
#include "log/deputation.h"
#include "log/epochs.h"
#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

std::string Awaited(const TestNode& node) {
  const Executor::Enter enter(node.process().executor());
  return node.node().awaited();
}

class Dismissing : public DeputiesTest {
 protected:
  // The old leader runs on, and hears only from its deputies. None of the three reaches the store.
  void LetAnOtherTakeOverThrough(const TestNode& reachable) {
    for (TestNode* member : seated_) {
      member->CutOffFromStore();
      if (member != &reachable) CutOthersOffFrom(*member);
    }
    cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 5s);
    cluster_.Put("k", "new");
  }

  void ExpectALatePanelToBeDismissed(bool candidate_hears) {
    other(1).Kill();
    for (TestNode* member : seated_) member->CutOffFromStore();
    Pause pause("election.before_claim", other().name());
    pause.WaitUntilReached();
    if (!candidate_hears) CutOthersOffFrom(leader());
    const PanelId dismissed = leader().view()->panel->id;
    cluster_.store().SetCutOff(leader().name(), false);
    cluster_.WaitUntil([&] { return leader().view()->panel->id != dismissed; }, "a new panel");
    leader().CutOffFromStore();
    cluster_.RunFor(100ms);
    pause.Release();
    cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 5s);
    other().Put("k", "new");
    EXPECT_EQ(leader().Get("k"), "LAGGING");
  }

  void ExpectNobodyTakesOver() {
    const size_t claims = cluster_.store().Names("epochs/").size();
    cluster_.RunFor(20s);
    EXPECT_FALSE(AnOtherLeads());
    // The knock may be new.
    EXPECT_LE(cluster_.store().Names("epochs/").size(), claims + 1);
  }

  void CutThePanelOff() {
    for (TestNode* member : seated_) {
      member->CutOffFromStore();
      CutOthersOffFrom(*member);
    }
  }

  void TakeOverAndWrite() {
    ASSERT_EQ(Outcome(RunTakeOver()), "OK");
    cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 2s);
    other().Put("k", "new");
  }

  Result<std::optional<PassedOver>> RunTakeOver(Assurances given = {}) {
    const std::unique_ptr<Store> store = cluster_.store().Connect(cluster_.outside());
    TaskScope scope;
    return Pending(cluster_, Start(scope, TakeOver(*store, cluster_.cluster_id(), given))).get();
  }
};

TEST_F(Dismissing, TheFirstDeputyIsEnough) {
  LetAnOtherTakeOverThrough(deputy(0));
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, TheLastDeputyIsEnough) {
  LetAnOtherTakeOverThrough(deputy(1));
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, TheLeaderIsEnough) {
  LetAnOtherTakeOverThrough(leader());
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, AThawedLeaderConfirmsNothingBeyondTheSeal) {
  SimStore::Trap held(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  auto write = leader().SubmitAsync(Write(OpKind::kPut, "k", "late"));
  cluster_.RunFor(10ms);
  leader().FreezeWithClock();
  cluster_.leader().Put("k", "new");
  held.Release();
  leader().Thaw();
  // If it is acknowledged, that is by the new leader.
  const bool acknowledged = write.get().ok();
  cluster_.CatchUp();
  for (TestNode& node : cluster_.nodes()) {
    EXPECT_THAT(node.Get("k"), testing::AnyOf(acknowledged ? "late" : "new", "late"));
  }
  if (acknowledged) cluster_.ExpectMatchesOracle();
}

TEST_F(Dismissing, APanelThatIsNamedDuringTheCampaignIsDismissedToo) {
  ExpectALatePanelToBeDismissed(/*candidate_hears=*/true);
}

// A candidate that is pushed the new panel starts again. This one learns of it only from the store.
TEST_F(Dismissing, APanelThatIsFoundOnlyAfterTheClaimIsDismissedToo) {
  ExpectALatePanelToBeDismissed(/*candidate_hears=*/false);
}

TEST_F(Dismissing, ADeadLeaderIsReplacedAndNewDeputiesAreNamed) {
  leader().Kill();
  AwaitPanel();
  cluster_.Put("k", "new");
  EXPECT_LT(TimeToRead(leader(), "new"), kStoreTime / 4);
}

TEST_F(Dismissing, NobodyTakesOverFromAPanelThatIsCutOffAndServing) {
  CutThePanelOff();
  EXPECT_THAT(CaptureLog([this] { ExpectNobodyTakesOver(); }),
              testing::HasSubstr("varve takeover"));
  EXPECT_EQ(deputy(0).Get("k"), "old");
  EXPECT_EQ(other().Get("k"), "LAGGING");
  EXPECT_THAT(Awaited(other()), testing::StartsWith(leader().name()));
  cluster_.Heal();
  cluster_.Put("k", "new");
  cluster_.CatchUp();
  cluster_.RunFor(3s);
  EXPECT_EQ(Awaited(other()), "");
}

TEST_F(Dismissing, ARestartOfEverythingNeedsNobody) {
  RestartAll(cluster_);
  EXPECT_EQ(other().Get("k"), "old");
  EXPECT_GT(cluster_.times_reached("deputies.heir_spoke"), 0);
}

TEST_F(Dismissing, OneDiskThatComesBackIsEnoughEvenIfItsNodeMayNotLead) {
  for (TestNode* member : seated_) member->Kill();
  ExpectNobodyTakesOver();
  deputy(1).options().may_lead = false;
  deputy(1).Restart();
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 3s);
}

TEST_F(Dismissing, ARebootOfEverythingNeedsOnlyTime) {
  const size_t claims = cluster_.store().Names("epochs/").size();
  std::ranges::for_each(cluster_.nodes(), &TestNode::Kill);
  for (TestNode& node : cluster_.nodes()) {
    node.BootFromDiskOf(node);
    node.Start();
  }
  cluster_.RunFor(kTimeToOutwait + 4s);
  EXPECT_EQ(other().Get("k"), "old");
  EXPECT_LE(cluster_.store().Names("epochs/").size(), claims + 2 * cluster_.nodes().size());
}

TEST_F(Dismissing, ImagesOfEveryLiveMembersDiskAllowNoStaleRead) {
  // Each image needs a machine that a candidate asks, which is its own or one at a seat's address.
  ASSERT_EQ(Outcome(other().Submit(Configure{.deputies = 1})), "OK");
  cluster_.RunFor(1s);
  AwaitPanel();
  leader().CutOffFromStore();
  CutOthersOffFrom(leader());
  deputy(0).Kill();
  deputy(0).BootFromDiskOf(deputy(0));
  cluster_.Block(deputy(0), leader());
  deputy(0).Start();
  other().Kill();
  other().BootFromDiskOf(leader());
  other().Start();
  cluster_.RunFor(kLongestVouching);
  EXPECT_FALSE(AnOtherLeads());
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 6s);
  other().Put("k", "new");
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, AnImageOfOneMembersDiskAllowsNoStaleReadThoughEveryClockStood) {
  CutThePanelOff();
  std::ranges::for_each(seated_, &TestNode::FreezeWithClock);
  other().Kill();
  other().BootFromDiskOf(deputy(0));
  other().Start();
  cluster_.RunFor(kTimeToOutwait);
  ExpectNobodyTakesOver();
  std::ranges::for_each(seated_, &TestNode::Thaw);
  cluster_.Heal();
  cluster_.Put("k", "new");
}

TEST_F(Dismissing, AfterARebootOfThePanelTheLastDiskIsAwaited) {
  for (TestNode* member : seated_) {
    member->Kill();
    member->BootFromDiskOf(*member);
  }
  deputy(0).Start();
  deputy(1).Start();
  cluster_.RunFor(kTimeToOutwait);
  ExpectNobodyTakesOver();
  EXPECT_THAT(Awaited(other()), testing::StartsWith(leader().name()));
  leader().Start();
  cluster_.RunFor(kTimeToOutwait + 4s);
  EXPECT_EQ(other().Get("k"), "old");
}

TEST_F(Dismissing, ANameThatIsReusedIsNotEnough) {
  for (TestNode* member : seated_) member->Kill();
  for (TestNode* member : seated_) {
    member->LoseLedger();
    member->Restart();
  }
  ExpectNobodyTakesOver();
  for (const TestNode* member : seated_) EXPECT_FALSE(member->view()->leading);
}

TEST_F(Dismissing, AHandoverNeedsNoDeputy) {
  deputy(0).Kill();
  deputy(1).Kill();
  leader().Terminate();
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 3s);
  EXPECT_EQ(cluster_.times_reached("deputies.none_reached"), 0);
}

TEST_F(Dismissing, AnOperatorTakesOverFromAPanelThatIsGone) {
  cluster_.Put("k", "new");
  for (TestNode* member : seated_) member->Kill();
  ExpectNobodyTakesOver();
  const auto gone = RunTakeOver();
  ASSERT_TRUE(gone.ok() && gone->has_value());
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a takeover", 2s);
  cluster_.CatchUp();
  EXPECT_EQ(other().Get("k"), "new");
  // Two nodes are too few for a panel.
  EXPECT_FALSE(RunTakeOver()->has_value());
}

TEST_F(Dismissing, AMistakenTakeoverAllowsNoStaleRead) {
  CutThePanelOff();
  TakeOverAndWrite();
  for (TestNode* member : seated_) EXPECT_EQ(member->Get("k"), "LAGGING");
}

TEST_F(Dismissing, AMistakenTakeoverAllowsNoStaleReadAfterThePanelsLinksWereReset) {
  CutThePanelOff();
  Executor::Current().PostAt(Now() + 20s,
                             [this] { cluster_.network().BreakLinks(leader().name()); });
  TakeOverAndWrite();
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, AMistakenTakeoverAllowsNoStaleReadIfOneDeputyHasAHostClock) {
  for (TestNode* node : others_) {
    node->options().host_clock = true;
    node->Restart();
  }
  TestNode& replaced = deputy(0);
  replaced.Kill();
  AwaitPanel();
  replaced.Restart();
  CutThePanelOff();
  std::ranges::for_each(seated_, &TestNode::FreezeWithClock);
  TakeOverAndWrite();
  std::ranges::for_each(seated_, &TestNode::Thaw);
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

TEST_F(Dismissing, AMistakenTakeoverAllowsNoStaleReadOnALeaderWhoseClockStood) {
  CutThePanelOff();
  leader().FreezeWithClock();
  TakeOverAndWrite();
  leader().Thaw();
  EXPECT_EQ(leader().Get("k"), "LAGGING");
}

// No clock of the panel shows the wait, and its looks at the gate come back after its creates.
TEST_F(Dismissing, AMistakenTakeoverLosesNoWriteAndLeavesNoFork) {
  CutThePanelOff();
  std::ranges::for_each(seated_, &TestNode::FreezeWithClock);
  TakeOverAndWrite();
  SimStore::Trap looks(cluster_.store(), {StoreOp::kGet, "", leader().name()}, Fate::kHold);
  cluster_.store().SetCutOff(leader().name(), false);
  std::ranges::for_each(seated_, &TestNode::Thaw);
  EXPECT_NE(Outcome(leader().Submit(Write(OpKind::kPut, "other", "lost"))), "OK");
  looks.Release();
  cluster_.Heal();
  cluster_.RunFor(10s);
  cluster_.CatchUp();
  for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k"), "new");
  RestartAll(cluster_);
  EXPECT_EQ(other().Get("k"), "new");
}

TEST_F(Dismissing, AnOperatorTakesOverInAFullStore) {
  cluster_.RunFor(10s);
  std::ranges::for_each(seated_, &TestNode::Kill);
  cluster_.RunFor(1s);
  cluster_.store().SetCapacity(cluster_.store().UsedBytes());
  ASSERT_EQ(Outcome(RunTakeOver()), "OK");
  EXPECT_EQ(cluster_.leader().Get("k"), "old");
}

TEST_F(Dismissing, ATakeoverRefusesALaterFormat) {
  cluster_.Cycle();
  cluster_.RunFor(2s);
  Manifest manifest = leader().view()->checkpoint->manifest();
  std::ranges::for_each(cluster_.nodes(), &TestNode::Kill);
  ++manifest.cut.state.format;
  const std::string name = ManifestName(manifest.ref);
  cluster_.store().Write(name, Seal(cluster_.cluster_id(), name, manifest));
  EXPECT_EQ(Outcome(RunTakeOver()), "ERR");
}

TEST_F(Dismissing, ATakeoverDoesNotTryToOutwaitAPanelThatNeverLapses) {
  std::ranges::for_each(cluster_.nodes(), &TestNode::Kill);
  cluster_.RunFor(1s);
  const std::string name = cluster_.store().Names("log/").back();
  Record last =
      *UnsealRecord(cluster_.cluster_id(), *ParseRecordName(name), *cluster_.store().Read(name));
  last.panel->lapses_after.reset();
  cluster_.store().Write(name, SealRecord(cluster_.cluster_id(), last));
  other().BootFromDiskOf(deputy(0));
  other().Start();
  cluster_.RunFor(kTimeToOutwait);
  ExpectNobodyTakesOver();
  EXPECT_EQ(Outcome(RunTakeOver()), "ERR");
  EXPECT_EQ(Outcome(RunTakeOver({.stopped_through = Timestamp{}})), "OK");
}

TEST_F(Dismissing, ATakeoverOutlastsAFailedRequest) {
  std::ranges::for_each(seated_, &TestNode::Kill);
  const SimStore::Trap failing(cluster_.store(),
                               {StoreOp::kCreate, "", cluster_.outside().name(), 1}, Fate::kFail);
  TakeOverAndWrite();
}

// Expected to fail: no clock of the panel has counted the wait.
TEST_F(Dismissing, AMistakenTakeoverAllowsNoStaleReadIfEveryMembersClockStood) {
  CutThePanelOff();
  std::ranges::for_each(seated_, &TestNode::FreezeWithClock);
  TakeOverAndWrite();
  std::ranges::for_each(seated_, &TestNode::Thaw);
  const std::string value = leader().Get("k");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "LAGGING"), "old");
}

TEST_F(Dismissing, AnOperatorCannotTakeOverFromALeaderThatWrites) {
  const int64_t epoch = EpochOf(leader());
  EXPECT_EQ(Outcome(RunTakeOver()), "ERR");
  EXPECT_EQ(EpochOf(cluster_.leader()), epoch);
}

}  // namespace
}  // namespace varve::sim
