// How a successor gets the writes that only a durable panel's seats hold (H6 to H9).
#include <gtest/gtest-spi.h>

#include "admin/verify.h"
#include "cluster/takeover.h"
#include "log/deputation.h"
#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/deputies/durable_stories.h"

namespace varve::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class Recovering : public DurableTest {
 protected:
  // From now on none of this leader's records lands, until `hang_` is released.
  void HoldRecords() {
    hang_.emplace(cluster_.store(), Creates("log/" + LeadersFolder(), leader()), Fate::kHold);
  }

  std::string LeadersFolder() const {
    return fmt::format("{:016x}", leader().view()->leadership->epoch.number);
  }

  // Over several records.
  Timestamp WriteATail(size_t value_bytes = 10) {
    if (!hang_) HoldRecords();
    Timestamp last;
    for (int i = 0; i < 10; ++i) {
      cluster_.RunFor(40ms);
      last = leader().Put(Shipment(written_++), std::string(value_bytes, 'v'));
    }
    return last;
  }

  void CutPanelsPower() {
    for (TestNode* seat : seated_) {
      seat->Kill();
      seat->seat_drive().CutPower();
    }
  }

  // No node that is left has applied the tail, so the seats are its only source.
  void KillOthers() {
    for (TestNode* node : others_) node->Kill();
  }

  void StartAll() {
    for (TestNode& node : cluster_.nodes()) {
      if (!node.running()) node.Start();
    }
  }

  bool AnyLeads() {
    return std::ranges::any_of(cluster_.nodes(), [](const TestNode& node) {
      return node.serving() && node.view()->leading;
    });
  }

  void ExpectNothingLost() {
    cluster_.Put("k", "new");
    StartAll();
    cluster_.RunFor(1s);
    cluster_.CatchUp();
    cluster_.ExpectMatchesOracle();
  }

  Result<std::optional<PassedOver>> RunTakeOver(Assurances given = {}) {
    const std::unique_ptr<Store> store = cluster_.store().Connect(cluster_.outside());
    TaskScope scope;
    return Pending(cluster_, Start(scope, TakeOver(*store, cluster_.cluster_id(), given))).get();
  }

  void LoseDisk(TestNode& seat) {
    seat.LoseLedger();
    seat.seat_drive().Replace({});
  }

  std::optional<SimStore::Trap> hang_;
  int written_ = 0;
};

TEST_F(Recovering, OneLiveSeatIsEnough) {
  WriteATail(/*value_bytes=*/3000);
  leader().Kill();
  deputy(0).Kill();
  KillOthers();
  other().Start();
  deputy(1).CutOffFromStore();
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a successor", 5s);
  cluster_.Heal();
  ExpectNothingLost();
}

TEST_F(Recovering, ATailOfManyPagesComesWhole) {
  HoldRecords();
  for (int i = 0; i < 250; ++i) leader().Put(Shipment(i), std::string(3000, 'v'));
  for (TestNode* seat : seated_) seat->CutOffFromStore();
  leader().Kill();
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a successor", 5s);
  cluster_.Heal();
  ExpectNothingLost();
}

TEST_F(Recovering, ACutInTheTailKeepsItsPlace) {
  WriteATail();
  ASSERT_EQ(Outcome(leader().Submit(CutNow{})), "OK");
  WriteATail();
  leader().Kill();
  ExpectNothingLost();
  cluster_.Cycle();
  other().Restart();
  cluster_.ExpectMatchesOracle();
}

TEST_F(Recovering, TheTailTakesThePlaceOfRecordsThatLandLate) {
  leader().Put("held", "v");
  HoldRecords();
  KillOthers();
  // So the nodes that start later read the old epoch's log, and keep what they find.
  const SimStore::Trap no_checkpoint(cluster_.store(), {StoreOp::kCreate, "manifests/"},
                                     Fate::kHold);
  // The leader closes this batch into a record, and no deputy hears of it.
  leader().Isolate();
  auto unheard = leader().SubmitAsync(Write(OpKind::kPut, "unheard", "v"));
  cluster_.RunFor(200ms);
  leader().Freeze();
  cluster_.Put("k", "new");
  hang_->Release();
  cluster_.RunFor(200ms);
  leader().Kill();
  cluster_.Heal();
  ExpectNothingLost();
}

TEST_F(Recovering, TheTailIsCollectedWithTheLog) {
  WriteATail();
  leader().Kill();
  cluster_.WaitUntil([this] { return AnyLeads(); }, "a successor");
  EXPECT_THAT(cluster_.store().Names("log/"), Contains(HasSubstr(".tail-")));
  ExpectNothingLost();
  for (int round = 0; round < 4; ++round) {
    cluster_.Put("k", "newer");
    cluster_.Cycle();
    cluster_.RunFor(20s);
  }
  EXPECT_THAT(cluster_.store().Names("log/"), Not(Contains(HasSubstr(".tail-"))));
}

TEST_F(Recovering, VerifyReadsTheTailUntilACheckpointCoversIt) {
  WriteATail();
  const SimStore::Trap no_root(cluster_.store(), {StoreOp::kCreate, "roots/"}, Fate::kHold);
  leader().Kill();
  cluster_.Put("k", "new");
  for (TestNode& node : cluster_.nodes()) node.Kill();
  const std::unique_ptr<Store> store = cluster_.store().Connect(cluster_.outside());
  TaskScope scope;
  const auto damage = [&] {
    return Pending(cluster_, Start(scope, Verify(*store))).get()->damaged;
  };
  EXPECT_THAT(damage(), testing::IsEmpty());

  std::vector<std::string> tails = cluster_.store().Names("log/");
  std::erase_if(tails, [](const std::string& name) { return ParseRecordName(name).has_value(); });
  ASSERT_EQ(Outcome(Pending(cluster_, store->Delete(tails)).get()), "OK");
  EXPECT_THAT(damage(), Contains(testing::Pair(testing::_, HasSubstr(tails.at(0)))));
}

TEST_F(Recovering, AStartThatIsPassedOverLeavesTheTailToTheNext) {
  WriteATail();
  KillOthers();
  deputy(0).CutOffFromStore();
  deputy(1).CutOffFromStore();
  leader().Kill();
  Pause pause("election.before_start", other().name());
  other().Start();
  pause.WaitUntilReached();
  other(1).Start();
  cluster_.WaitUntil([this] { return AnOtherLeads(); }, "a successor", 20s);
  pause.Release();
  cluster_.Heal();
  ExpectNothingLost();
}

class EachCurrentDisk : public Recovering, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Recovering, EachCurrentDisk, testing::Values(0, 1, 2));

TEST_P(EachCurrentDisk, IsEnoughOnceAllAreBack) {
  WriteATail();
  CutPanelsPower();
  KillOthers();
  TestNode* const current = seated_.at(GetParam());
  for (TestNode* seat : seated_) {
    if (seat == current) continue;
    seat->seat_drive().RollBack(5);
    seat->Start();
  }
  cluster_.RunFor(1min);
  EXPECT_FALSE(AnyLeads());
  current->Start();
  ExpectNothingLost();
}

TEST_F(Recovering, AnOldDiskDoesNotVouchForDamagedOnes) {
  const SeatDrive::Image old = leader().seat_drive().synced();
  const Timestamp last = WriteATail();
  CutPanelsPower();
  KillOthers();
  leader().seat_drive().Replace(old);
  for (const size_t index : {0, 1}) deputy(index).seat_drive().LeaveGaps(1);
  StartAll();
  cluster_.RunFor(1min);
  ASSERT_FALSE(AnyLeads());
  EXPECT_EQ(Outcome(RunTakeOver()), "ERR");
  EXPECT_TRUE(RunTakeOver({.accepts_loss = true})->value().lost.value().Contains(last));
}

TEST_F(Recovering, TheStoreShowsThatEveryDiskIsOld) {
  std::map<TestNode*, SeatDrive::Image> old;
  for (TestNode* seat : seated_) old[seat] = seat->seat_drive().synced();
  leader().Put("stored", "v");
  cluster_.RunFor(1s);
  WriteATail();
  CutPanelsPower();
  KillOthers();
  const SeatDrive::Image current = leader().seat_drive().synced();
  for (TestNode* seat : seated_) seat->seat_drive().Replace(old[seat]);
  StartAll();
  const std::string log = CaptureLog([this] { cluster_.RunFor(1min); });
  ASSERT_FALSE(AnyLeads());
  EXPECT_THAT(log, HasSubstr("is an old copy"));

  leader().Kill();
  leader().seat_drive().Replace(current);
  StartAll();
  ExpectNothingLost();
}

// The whole panel might have stood still for most of the outage, and only then taken the writes.
TEST_F(Recovering, AnAgeThatEndsInTheOutageIsInDoubtAndNoClockIsBlamed) {
  cluster_.RunFor(5s);
  WriteATail();
  cluster_.RunFor(300ms);
  CutPanelsPower();
  KillOthers();
  cluster_.RunFor(20s);
  StartAll();
  cluster_.Put("k", "new");
  cluster_.RunFor(3s);
  const Result<Page> in_outage = other().Connect().Range(When::Ago(10s), {});
  ASSERT_EQ(Outcome(in_outage), "ERR");
  EXPECT_THAT(in_outage.error().message, HasSubstr("as in a failover"));
  EXPECT_EQ(other().Get(Shipment(9), When::Ago(2s)), std::string(10, 'v'));
  EXPECT_EQ(other().Get(Shipment(0), When::Ago(27s)), kAbsent);
}

TEST_F(Recovering, ATailOfRefusalsLeavesNoAgeInDoubt) {
  cluster_.RunFor(5s);
  HoldRecords();
  ASSERT_EQ(Outcome(leader().Submit(Write(OpKind::kInsert, "k", "again"))), "CONFLICT");
  CutPanelsPower();
  KillOthers();
  cluster_.RunFor(20s);
  StartAll();
  cluster_.Put("k", "new");
  cluster_.RunFor(3s);
  EXPECT_EQ(other().Get("k", When::Ago(10s)), "old");
}

TEST_F(Recovering, CopiesOfAllTheDirectoriesDoAfterTheWait) {
  WriteATail();
  CutPanelsPower();
  for (TestNode* seat : seated_) seat->LoseLedger();
  StartAll();
  cluster_.RunFor(kLongestVouching);
  EXPECT_FALSE(AnyLeads());
  ExpectNothingLost();
}

TEST_F(Recovering, ATakeoverKeepsTheTailOfDisksAtNewAddresses) {
  WriteATail();
  CutPanelsPower();
  for (const TestNode* seat : seated_) {
    const SeatDrive::Image image = cluster_.node(seat->name()).seat_drive().synced();
    TestNode& moved = cluster_.AddNode({.has_seat_log = true, .trust_clock = false});
    moved.Kill();
    moved.seat_drive().Replace(image);
    moved.Start();
  }
  cluster_.RunFor(10s);
  const auto gone = RunTakeOver();
  ASSERT_EQ(Outcome(gone), "OK");
  EXPECT_EQ(gone->value().lost, std::nullopt);
  ExpectNothingLost();
}

TEST_F(Recovering, AnEmptyDiskIsNoAnswerButATakeoverKeepsWhatTheOthersHave) {
  const Timestamp last = WriteATail();
  CutPanelsPower();
  KillOthers();
  LoseDisk(deputy(0));
  StartAll();
  const std::string log = CaptureLog([this] { cluster_.RunFor(1min); });
  EXPECT_FALSE(AnyLeads());
  EXPECT_THAT(log, HasSubstr("with the --log-dir that " + deputy(0).name() + " had"));

  EXPECT_EQ(Outcome(RunTakeOver()), "ERR");
  const auto gone = RunTakeOver({.accepts_loss = true});
  ASSERT_EQ(Outcome(gone), "OK");
  EXPECT_GT(gone->value().lost.value().from, last);
  ExpectNothingLost();
}

TEST_F(Recovering, OpenBugNeedsATakeoverIfOneSeatComesBackEmpty) {
  WriteATail();
  CutPanelsPower();
  LoseDisk(deputy(0));
  StartAll();
  cluster_.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AnyLeads()), "AnyLeads");
}

// The leader's disk has every acknowledged write.
TEST_F(Recovering, OpenBugNeedsATakeoverIfADamagedSeatIsAheadOfTheOthers) {
  HoldRecords();
  cluster_.RunFor(300ms);
  const SeatDrive::Image whole = leader().seat_drive().synced();
  const SeatDrive::Image behind = deputy(0).seat_drive().synced();
  deputy(0).seat_drive().conditions().most_latency = 1h;
  std::vector<Pending<Result<Receipt>>> writes;
  for (int i = 0; i < 3; ++i, cluster_.RunFor(30ms)) {
    writes.push_back(leader().SubmitAsync(Write(OpKind::kPut, Shipment(i), "v")));
  }
  ASSERT_TRUE(std::ranges::none_of(writes, &Pending<Result<Receipt>>::ready));
  CutPanelsPower();
  KillOthers();
  deputy(0).seat_drive().conditions() = {};
  leader().seat_drive().Replace(whole);
  deputy(0).seat_drive().Replace(behind);
  deputy(1).seat_drive().LeaveGaps(1);
  StartAll();
  const std::string log = CaptureLog([this] { cluster_.RunFor(1min); });
  EXPECT_THAT(log, HasSubstr("shows writes that no seat has whole"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AnyLeads()), "AnyLeads");
}

TEST_F(Recovering, OpenBugRefusesAnAgeThatEndsInTheOutage) {
  WriteATail();
  CutPanelsPower();
  KillOthers();
  cluster_.RunFor(20s);
  StartAll();
  cluster_.Put("k", "new");
  cluster_.RunFor(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(other().Get("k", When::Ago(10s)), "old"), "ERR");
}

TEST_F(Recovering, ALostTailIsRefusedForGoodAndNodesThatShowedItExit) {
  const Timestamp kept = leader().Put("kept", "v");
  cluster_.RunFor(1s);
  HoldRecords();
  const Timestamp lost = leader().Put("lost", "v");
  ASSERT_EQ(other().Get("lost"), "v");
  CutPanelsPower();
  for (TestNode* seat : seated_) LoseDisk(*seat);
  for (TestNode* node : others_) node->options().may_meet_lost_tail = true;
  const Process& shown_by = other().process();

  const auto gone = RunTakeOver({.accepts_loss = true});
  ASSERT_EQ(Outcome(gone), "OK");
  const TimeSpan span = gone->value().lost.value();
  EXPECT_TRUE(span.Contains(lost));
  cluster_.RunFor(5s);
  EXPECT_FALSE(shown_by.alive());
  EXPECT_GE(cluster_.Put("k", "new"), span.until);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(other().Get("lost"), other().Get("never written"));
    EXPECT_EQ(other().Get("lost", lost), "TOOOLD");
    EXPECT_EQ(other().Get("kept", kept), "v");
    cluster_.Cycle();
    other().Restart();
  }
}

// The store's clock does not leap with the nodes'.
class ClocksLeap : public Recovering {
 protected:
  void Leap() {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(1h);
  }

  TimeSpan LoseTheTail() {
    CutPanelsPower();
    KillOthers();
    for (TestNode* seat : seated_) LoseDisk(*seat);
    cluster_.store().SetStalled(false);
    return RunTakeOver({.accepts_loss = true})->value().lost.value();
  }
};

TEST_F(ClocksLeap, APanelAcknowledgesNothingBeyondWhatATakeoverNames) {
  HoldRecords();
  cluster_.RunFor(200ms);
  // Or a successor would store the tail.
  cluster_.store().SetStalled(true);
  const Timestamp before = leader().Put("k", "before");
  Leap();
  cluster_.RunFor(5s);
  const auto after = leader().Submit(Write(OpKind::kPut, "k", "after"));
  EXPECT_TRUE(LoseTheTail().Contains(after.ok() ? after->ts : before));
}

TEST_F(ClocksLeap, ATakeoverCountsALeapThatOnlyTheLastRecordShows) {
  const Timestamp before = leader().view()->applied_ts();
  Leap();
  cluster_.WaitUntil([&] { return leader().view()->applied_ts() > before + 50min; }, "the leap");
  HoldRecords();
  const Timestamp lost = leader().Put("k", "after");
  EXPECT_TRUE(LoseTheTail().Contains(lost));
}

}  // namespace
}  // namespace varve::sim
