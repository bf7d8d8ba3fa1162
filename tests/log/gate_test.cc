// The look at the gate that follows each record (L3).
#include <gtest/gtest.h>

#include "base/envelope.h"
#include "catalog/identity.h"
#include "custody/owned_store.h"
#include "log/epochs.h"
#include "log/log_writer.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

constexpr ClusterId kCluster{1};
constexpr LogPosition kSlot{{1, 10}, {2}};

class LookAfterARecord : public testing::Test {
 protected:
  LookAfterARecord() {
    objects_.Write(std::string(kIdentityName), Seal({}, kIdentityName, Identity{kCluster}));
    objects_.conditions().may_misplace = true;
    EXPECT_TRUE(box_.Run(store_.Check()).ok());
  }
  void TearDown() override { box_.Stop(); }

  void Append() {
    writer_.Append(Bytes("batch"), 0s);
    box_.RunFor(100ms);
  }
  void CloseGate() { objects_.Write(ClaimName(kCluster, 2), Bytes("claim")); }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  OwnedStore store_{box_.store(), kIdentityName, kCluster};
  std::string outcome_;
  LogWriter writer_{
      store_,
      kCluster,
      kSlot,
      {.record_bytes = kMiB,
       .records_in_flight = 2,
       .look_at_gate = std::bind_front(LookAtGate, std::ref(store_), kCluster, GateId{kSlot.epoch}),
       .on_confirmed = [this](const Confirmation&) { outcome_ += "confirmed"; },
       .on_deposed = [this](const Error&) { outcome_ = "deposed"; }}};
};

TEST_F(LookAfterARecord, RunsBesideTheReadingOfTheId) {
  SimStore::Trap id(objects_, {StoreOp::kGet, std::string(kIdentityName)}, Fate::kHold);
  const SimStore::Trap look(objects_, {StoreOp::kGet, ClaimName(kCluster, 2)}, Fate::kNormal);
  Append();
  EXPECT_EQ(look.caught().size(), 1);
  EXPECT_EQ(outcome_, "");
  id.Release();
  box_.RunFor(100ms);
  EXPECT_EQ(outcome_, "confirmed");
}

TEST_F(LookAfterARecord, WaitsUntilTheRecordIsSynced) {
  SimStore::Trap record(objects_, {.op = StoreOp::kCreate}, Fate::kHoldSync);
  Append();
  CloseGate();
  record.Release();
  box_.RunFor(100ms);
  EXPECT_EQ(outcome_, "deposed");
}

TEST_F(LookAfterARecord, FollowsASecondCopyOfTheRecordToo) {
  SimStore::Trap lost(objects_, {.op = StoreOp::kCreate}, Fate::kLoseReply);
  Append();
  CloseGate();
  lost.Release();
  box_.RunFor(1s);
  EXPECT_EQ(outcome_, "deposed");
}

TEST_F(LookAfterARecord, ThatFailsConfirmsNothingAndIsMadeAgain) {
  SimStore::Trap look(objects_, {StoreOp::kGet, ClaimName(kCluster, 2)}, Fate::kFail);
  Append();
  EXPECT_EQ(outcome_, "");
  look.Release();
  box_.RunFor(1s);
  EXPECT_EQ(outcome_, "confirmed");
}

TEST_F(LookAfterARecord, ThatIsSlowIsOvertakenByTheNextRecords) {
  const SimStore::Trap look(objects_, {StoreOp::kGet, ClaimName(kCluster, 2), "", 1}, Fate::kHold);
  Append();
  EXPECT_EQ(outcome_, "");
  Append();
  EXPECT_EQ(outcome_, "confirmedconfirmed");
}

TEST_F(LookAfterARecord, SaysNothingOfAnEarlierOneThatIsNotSyncedYet) {
  SimStore::Trap first(objects_, {.op = StoreOp::kCreate, .limit = 1}, Fate::kHoldSync);
  Append();
  Append();
  CloseGate();
  first.Release();
  box_.RunFor(100ms);
  EXPECT_EQ(outcome_, "deposed");
}

TEST_F(LookAfterARecord, IsNotPutOffByAReadingOfTheIdBesideTheRecord) {
  objects_.conditions().may_misplace = false;
  const SimStore::Trap id(objects_, {StoreOp::kGet, std::string(kIdentityName)}, Fate::kHold);
  const SimStore::Trap look(objects_, {StoreOp::kGet, ClaimName(kCluster, 2)}, Fate::kNormal);
  Append();
  EXPECT_EQ(look.caught().size(), 1);
  EXPECT_EQ(outcome_, "");
}

// The gate is closed by its latch alone, as when the store hides the claim.
class MarkedRecords : public testing::Test {
 protected:
  static constexpr Latch kGate{1, 1};
  static constexpr Latch kFirstMark{1, 2};
  static constexpr Latch kSecondMark{1, 3};
  static constexpr Duration kLease = 1s;

  MarkedRecords() {
    objects_.conditions().may_misplace = true;
    for (const Latch latch : {kGate, kFirstMark, kSecondMark}) Set(latch, 0);
    box_.RunFor(100ms);
  }
  void TearDown() override { box_.Stop(); }

  void Set(Latch latch, uint64_t value) {
    objects_.Write(LatchName(latch), Seal(kCluster, LatchName(latch), value));
  }
  void Append(Duration then = 100ms) {
    writer_.Append(Bytes("batch"), 0s);
    box_.RunFor(then);
  }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  int confirmed_ = 0;
  bool deposed_ = false;
  LogWriter writer_{box_.store(),
                    kCluster,
                    kSlot,
                    {.record_bytes = kMiB,
                     .records_in_flight = 16,
                     .latches = Latches{kGate, {kFirstMark, kSecondMark}},
                     .look_at_gate = std::bind_front(LookAtGate, std::ref(box_.store()), kCluster,
                                                     GateId{kSlot.epoch, kGate}),
                     .on_confirmed = [this](const Confirmation&) { ++confirmed_; },
                     .on_deposed = [this](const Error&) { deposed_ = true; }}};
};

TEST_F(MarkedRecords, LookForTheClaimBesideTheMarkAndReadTheLatchAfterIt) {
  SimStore::Trap mark(objects_, {StoreOp::kCreate, LatchName(kFirstMark)}, Fate::kHold);
  const SimStore::Trap claim(objects_, {StoreOp::kGet, ClaimName(kCluster, 2)}, Fate::kNormal);
  Append();
  EXPECT_EQ(claim.caught().size(), 1);
  Set(kGate, 1);
  mark.Release();
  box_.RunFor(100ms);
  EXPECT_EQ(confirmed_, 0);
  EXPECT_TRUE(deposed_);
}

TEST_F(MarkedRecords, AreNotConfirmedByALookThatCameBeforeTheirMark) {
  SimStore::Trap mark(objects_, {StoreOp::kCreate, LatchName(kFirstMark)}, Fate::kHold);
  Append();
  Append();
  Set(kGate, 1);
  mark.Release();
  box_.RunFor(100ms);
  EXPECT_EQ(confirmed_, 0);
  EXPECT_TRUE(deposed_);
}

TEST_F(MarkedRecords, GoOnForAWhileBehindASlowOneIfTheStoreAnswersTheRest) {
  SimStore::Trap slow(objects_, {StoreOp::kCreate, RecordName(kSlot)}, Fate::kHold);
  int sent = 0;
  for (; sent < 100 && writer_.HasRoom(kLease); ++sent) Append(25ms);
  EXPECT_EQ(sent, kLease / 4 / 25ms);
  slow.Release();
  box_.RunFor(25ms);
  EXPECT_EQ(confirmed_, sent);
}

TEST_F(MarkedRecords, SoonStopIfTheStoreAnswersNone) {
  const SimStore::Trap silent(objects_, {StoreOp::kCreate, "log/"}, Fate::kHold);
  Append(kLease / 16);
  EXPECT_FALSE(writer_.HasRoom(kLease));
}

TEST_F(MarkedRecords, DoNotRunShortOfMarksOnADistantStore) {
  objects_.conditions().least_latency = objects_.conditions().most_latency = 50ms;
  for (int record = 0; record < 400; ++record) Append(8ms);
  box_.RunFor(200ms);
  EXPECT_EQ(confirmed_, 400);
}

}  // namespace
}  // namespace varve::sim
