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
  LogWriter writer_{store_,
                    kCluster,
                    kSlot,
                    {.record_bytes = kMiB,
                     .records_in_flight = 2,
                     .look_at_gate = [this] { return LookAtGate(store_, kCluster, {kSlot.epoch}); },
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

}  // namespace
}  // namespace varve::sim
