#include <gmock/gmock.h>

#include "log/collect.h"
#include "log/epochs.h"
#include "log/log_writer.h"
#include "log/tailer.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

using Found = Tailer::Found;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClusterId kCluster{7};
constexpr Epoch kOld{1, 10};
constexpr Epoch kNew{2, 20};

class LogTest : public testing::Test {
 protected:
  LogTest() { tailer_.Restart(Publish({}), kOld); }

  Root Publish(const Root& root) { return *box_.Run(roots_.Publish(root)); }

  void Write(const Record& record) {
    box_.objects().Write(NameOf(kCluster, record), SealRecord(kCluster, record));
  }
  void Write(Epoch epoch, int64_t slot, int64_t confirmed) {
    Write({.position = {epoch, {slot}}, .confirmed = {confirmed}});
  }
  Record WriteStart(int64_t slot, Epoch epoch = kNew, Epoch previous = kOld) {
    Record start{.position = {epoch, {slot}}, .body = EpochStart{{epoch}, previous}};
    box_.objects().Write(ClaimName(kCluster, epoch.number), {});
    Write(start);
    return start;
  }

  Result<Found> ReadToEnd() {
    for (;;) {
      Result<Found> found = box_.Run(tailer_.Poll());
      if (!found.ok() || *found != Found::kMore) return found;
    }
  }

  Sandbox box_;
  Roots roots_{box_.store(), kCluster};
  std::vector<int64_t> delivered_;
  Tailer tailer_{box_.store(), kCluster, roots_, kMiB, [this](const Record& record, Instant) {
                   delivered_.push_back(record.position.slot.value);
                   return kOk;
                 }};
};

TEST_F(LogTest, RecordIsDeliveredOnlyOnceALaterOneConfirmsIt) {
  Write(kOld, 1, 0);
  Write(kOld, 2, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_THAT(delivered_, IsEmpty());
  Write(kOld, 3, 1);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_THAT(delivered_, ElementsAre(1));
}

// Otherwise large records would share a narrow link, and none would ever arrive in time.
TEST_F(LogTest, PollThatWasGivenUpIsFollowedByOneThatReadsASingleRecord) {
  for (int slot = 1; slot < 20; ++slot) Write(kOld, slot, 0);
  ASSERT_EQ(*box_.Run(tailer_.Poll()), Found::kMore);
  const SimStore::Trap slow(
      box_.objects(), {.op = StoreOp::kGet, .prefix = "log/", .with_looks = false}, Fate::kHold);
  for (const size_t reads_so_far : {2, 3, 4}) {
    EXPECT_FALSE(box_.Run(Within(Now() + 10s, tailer_.Poll())).ok());
    EXPECT_EQ(slow.caught().size(), reads_so_far);
  }
}

TEST_F(LogTest, GapsBetweenPushesAreReadSideBySide) {
  for (int slot = 1; slot <= 60; ++slot) {
    Write(kOld, slot, 0);
    if (slot % 2 == 0) tailer_.Offer({.position = {kOld, {slot}}});
  }
  // Each poll reaches twice as far as the last.
  for (int poll = 0; poll < 6; ++poll) ASSERT_TRUE(box_.Run(tailer_.Poll()).ok());
  EXPECT_EQ(delivered_.size(), 60);
}

TEST_F(LogTest, OwnStartConfirmsWhatIsBeforeItAndHidesWhatIsAfter) {
  Write(kOld, 1, 0);
  const Record start = WriteStart(2);
  Write(kOld, 2, 0);
  Write(kOld, 3, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_TRUE(tailer_.ConfirmOwn(start));
  EXPECT_THAT(delivered_, ElementsAre(1, 2));
  EXPECT_EQ(tailer_.next(), (LogPosition{kNew, {3}}));
}

TEST_F(LogTest, StartOfAnotherNodeWaitsForItsWinnersFirstRecord) {
  Write(kOld, 1, 0);
  WriteStart(2);
  Write(kOld, 3, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_THAT(delivered_, IsEmpty());
  Write(kNew, 3, 2);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_THAT(delivered_, ElementsAre(1, 2));
  EXPECT_EQ(tailer_.next(), (LogPosition{kNew, {4}}));
}

TEST_F(LogTest, CandidateGoesBackToARecordThatAPowerCutHasTaken) {
  Write(kOld, 1, 0);
  Write(kOld, 2, 0);
  WriteStart(3);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  box_.objects().Remove(RecordName({kOld, {2}}));
  box_.objects().Remove(StartName(kCluster, kNew.number));
  ASSERT_TRUE(box_.Run(tailer_.StampUnconfirmed()).ok());
  EXPECT_EQ(tailer_.next(), (LogPosition{kOld, {2}}));
  EXPECT_THAT(delivered_, IsEmpty());
}

TEST_F(LogTest, StartsThatALaterOnePassesOverAreForgotten) {
  constexpr Epoch kThird{3, 30};
  constexpr Epoch kFourth{4, 40};
  Write(kOld, 1, 0);
  Write(kOld, 2, 0);
  WriteStart(3);
  WriteStart(4, kThird, kNew);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  WriteStart(2, kFourth, kOld);
  Write(kFourth, 3, 2);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_THAT(delivered_, ElementsAre(1, 2));
  EXPECT_EQ(tailer_.next(), (LogPosition{kFourth, {4}}));
}

TEST_F(LogTest, PushOfALaterEpochConfirmsNoRecordBeyondTheSeal) {
  Write(kOld, 1, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  tailer_.Offer({.position = {kNew, {2}}, .confirmed = {1}});
  EXPECT_THAT(delivered_, IsEmpty());
}

TEST_F(LogTest, PushInTheSlotOfALostStartDoesNotConfirmTheStart) {
  WriteStart(1);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  tailer_.Offer({.position = {kOld, {1}}});
  EXPECT_THAT(delivered_, ElementsAre(1));
  EXPECT_EQ(tailer_.next(), (LogPosition{kOld, {2}}));
}

TEST_F(LogTest, StartIsCorruptOnlyIfARecordBeyondItWasConfirmed) {
  WriteStart(1);
  Write(kOld, 1, 0);
  Write(kOld, 2, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  Write(kOld, 3, 1);
  tailer_.Restart(Publish({}), kOld);
  EXPECT_TRUE(ReadToEnd().Is(ErrorCode::kCorrupt));
}

TEST_F(LogTest, CollectedSlotIsNotTakenForTheTail) {
  Publish({.checkpoint = {{1}}, .cut_slot = {5}, .confirmed = {6}});
  EXPECT_EQ(*ReadToEnd(), Found::kCollected);
  EXPECT_THAT(delivered_, IsEmpty());
}

TEST_F(LogTest, UnreadableRecordOrStartIsNotTakenForTheTail) {
  Write(kOld, 1, 0);
  WriteStart(2);
  for (const std::string& name : {RecordName({kOld, {1}}), StartName(kCluster, kNew.number)}) {
    box_.objects().SetUnreadable(name, true);
    EXPECT_TRUE(ReadToEnd().Is(ErrorCode::kUnavailable)) << name;
    box_.objects().SetUnreadable(name, false);
  }
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_EQ(tailer_.fresh_at(), kLongAgo);
}

TEST_F(LogTest, LostRecordIsNotTakenForTheTail) {
  Write(kOld, 2, 1);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  ASSERT_TRUE(box_.Run(tailer_.LookBeyond()).ok());
  EXPECT_TRUE(ReadToEnd().Is(ErrorCode::kCorrupt));
}

TEST_F(LogTest, LogThatStandsStillProvesNoFreshness) {
  const Instant began = Now();
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_EQ(tailer_.fresh_at(), kLongAgo);
  box_.RunFor(10s);
  Write(kOld, 1, 0);
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_EQ(tailer_.fresh_at(), began);
}

TEST_F(LogTest, NewestRootIsFoundInFewGetsAndItsCutNeverFalls) {
  for (int64_t id = 1; id <= 1000; ++id) {
    Publish({.checkpoint = {{id}}, .cut_slot = {id}});
  }
  EXPECT_EQ(Publish({.checkpoint = {{3}}, .cut_slot = {3}}).checkpoint.id, CheckpointId{1000});
  const uint64_t gets_before = box_.objects().requests(StoreOp::kGet);
  Roots newcomer(box_.store(), kCluster);
  const Root newest = *box_.Run(newcomer.Newest());
  EXPECT_EQ(newest.number, 1001);
  EXPECT_EQ(newest.cut_slot, Slot{1000});
  EXPECT_LE(box_.objects().requests(StoreOp::kGet) - gets_before, 20U);
}

TEST_F(LogTest, RootThatFillsAGapIsNotLeftBehindAnOlderOne) {
  Roots successor(box_.store(), kCluster, Publish({}));
  for (int64_t id = 1; id <= 2; ++id) Publish({.checkpoint = {{id}}});
  box_.objects().Remove(RootName(2));
  ASSERT_TRUE(box_.Run(successor.Publish({.checkpoint = {{3}}})).ok());
  Roots newcomer(box_.store(), kCluster);
  EXPECT_EQ(box_.Run(newcomer.Newest())->checkpoint.id, CheckpointId{3});
}

TEST_F(LogTest, StrayFilesHideNoRecordBeyondALostOne) {
  Write(kOld, 2, 1);
  for (int i = 0; i < 10; ++i) box_.objects().Write(fmt::format("log/notes-{}", i), {});
  ASSERT_TRUE(box_.Run(tailer_.LookBeyond()).ok());
  EXPECT_TRUE(ReadToEnd().Is(ErrorCode::kCorrupt));
}

TEST_F(LogTest, RecordInThePlaceOfALostStartIsNeverDelivered) {
  Write(kOld, 1, 0);
  Write(kOld, 2, 1);
  Write(kNew, 3, 2);
  Publish({.checkpoint = {{1}}, .confirmed = {3}});
  ASSERT_TRUE(box_.Run(tailer_.LookBeyond()).ok());
  EXPECT_TRUE(ReadToEnd().Is(ErrorCode::kCorrupt));
  EXPECT_THAT(delivered_, ElementsAre(1));
}

TEST_F(LogTest, RecordOfAnotherClusterIsNoLaterEpoch) {
  const Record stray{.position = {kNew, {9}}};
  box_.objects().Write(RecordName(stray.position), SealRecord({8}, stray));
  ASSERT_TRUE(box_.Run(tailer_.LookBeyond()).ok());
  EXPECT_EQ(*ReadToEnd(), Found::kTail);
}

TEST_F(LogTest, CollectionKeepsOnlyWhatIsAboveItsLastSlot) {
  Write(kOld, 1, 0);
  WriteStart(2);
  Write(kOld, 3, 0);
  Write(kNew, 3, 2);
  Write(kNew, 4, 3);
  LogMark mark;
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {3}, mark)).ok());
  EXPECT_THAT(box_.objects().Names("log/"), ElementsAre(RecordName({kNew, {4}})));
}

TEST_F(LogTest, CollectionOfItsOwnEpochGoesOnIfTheWholeLogCannotBeListed) {
  Write(kOld, 1, 0);
  WriteStart(2);
  for (const int64_t slot : {3, 4}) Write(kNew, slot, slot - 1);
  LogMark mark;
  const SimStore::Trap too_slow(box_.objects(), {.op = StoreOp::kList, .limit = 1}, Fate::kFail);
  EXPECT_FALSE(box_.Run(CollectLog(box_.store(), kNew, {3}, mark)).ok());
  EXPECT_FALSE(box_.objects().Read(RecordName({kNew, {3}})));
  EXPECT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {3}, mark)).ok());
  EXPECT_FALSE(box_.objects().Read(RecordName({kOld, {1}})));
}

TEST_F(LogTest, CollectionListsTheWholeLogForAFifthOfTheTimeIfThatIsSlow) {
  WriteStart(2);
  for (const int64_t slot : {3, 4}) Write(kNew, slot, slot - 1);
  LogMark mark;
  box_.objects().conditions().list_delay = 2s;
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {3}, mark)).ok());
  box_.objects().conditions().list_delay = 0s;
  Write(kOld, 3, 0);  // A late create, which only a whole listing finds.
  box_.RunFor(7s);
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {4}, mark)).ok());
  EXPECT_THAT(box_.objects().Names("log/"), ElementsAre(RecordName({kOld, {3}})));
  box_.RunFor(2s);
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {4}, mark)).ok());
  EXPECT_THAT(box_.objects().Names("log/"), IsEmpty());
}

TEST_F(LogTest, CollectionSoonListsTheWholeLogAgainAfterOneListingThatStalled) {
  WriteStart(2);
  LogMark mark;
  box_.objects().conditions().list_delay = 50s;
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {}, mark)).ok());
  box_.objects().conditions().list_delay = 0s;
  Write(kOld, 1, 0);
  box_.RunFor(15s);
  ASSERT_TRUE(box_.Run(CollectLog(box_.store(), kNew, {3}, mark)).ok());
  EXPECT_THAT(box_.objects().Names("log/"), IsEmpty());
}

class LogWriterTest : public LogTest {
 protected:
  std::vector<Confirmation> confirmed_;
  LogWriter writer_{
      box_.store(),
      kCluster,
      {kOld, {1}},
      {.record_bytes = kMiB,
       .records_in_flight = 2,
       .look_at_gate = std::bind_front(LookAtGate, std::ref(box_.store()), kCluster, GateId{kOld}),
       .on_confirmed = [this](const Confirmation& next) { confirmed_.push_back(next); }}};
};

TEST_F(LogWriterTest, SecondCopyHasTheBytesAndTheLeaseOfTheFirst) {
  box_.objects().conditions().replace_rate = 1;
  const std::string name = RecordName({kOld, {2}});
  SimStore::Trap lost(box_.objects(), {StoreOp::kCreate, name}, Fate::kLoseReply);
  const Instant began = Now();
  writer_.Append(Bytes("a"), 1s);
  writer_.Append(Bytes("b"), 1s);
  ASSERT_TRUE(box_.world().RunUntil([&] { return box_.objects().Read(name).has_value(); }, 1s));
  const Bytes first_copy = *box_.objects().Read(name);
  box_.RunFor(1s);
  lost.Release();
  box_.RunFor(1s);
  EXPECT_EQ(box_.objects().Read(name), first_copy);
  ASSERT_EQ(confirmed_.size(), 2U);
  EXPECT_EQ(confirmed_[1].began, began);
}

TEST_F(LogWriterTest, ConfirmsInOrderAndReadersWaitForItsLongestLease) {
  SimStore::Trap first(box_.objects(), {.op = StoreOp::kCreate, .limit = 1}, Fate::kHold);
  writer_.Append(Bytes("a"), 10s);
  writer_.Append(Bytes("b"), 1s);
  box_.RunFor(1s);
  EXPECT_THAT(confirmed_, IsEmpty());
  first.Release();
  box_.RunFor(1s);
  ASSERT_EQ(confirmed_.size(), 2U);
  EXPECT_EQ(confirmed_[1].record.confirmed, Slot{0});
  ASSERT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_GT(tailer_.tail().lease.over_at(), Now() + 10s);
  writer_.Append(Bytes("c"), 1s);
  box_.RunFor(100ms);
  ASSERT_EQ(*ReadToEnd(), Found::kTail);
  EXPECT_LT(tailer_.tail().lease.over_at(), Now() + 2s);
}

}  // namespace
}  // namespace varve::sim
