#include "log/bid.h"

#include <gtest/gtest.h>

#include "base/envelope.h"
#include "log/identity.h"
#include "log/owned_store.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

constexpr ClusterId kCluster{1};
constexpr LogPosition kSlot{{1, 10}, {2}};

class LookForBid : public testing::Test {
 protected:
  LookForBid() {
    objects_.Write(std::string(kIdentityName), Seal({}, kIdentityName, Identity{kCluster}));
    objects_.conditions().may_misplace = true;
    EXPECT_TRUE(box_.Run(store_.Check()).ok());
  }
  void TearDown() override { box_.Stop(); }

  Future<Result<bool>> StartCreate() {
    return Start(scope_, CreateAndLookForBid(store_, kSlot, Bytes::Copy("record")));
  }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  OwnedStore store_{box_.store(), kIdentityName, kCluster};
  TaskScope scope_;
};

TEST_F(LookForBid, RunsBesideTheReadingOfTheId) {
  SimStore::Trap id(objects_, {StoreOp::kGet, std::string(kIdentityName)}, Fate::kHold);
  const SimStore::Trap look(objects_, {StoreOp::kGet, BidName(kSlot)}, Fate::kNormal);
  Future<Result<bool>> contested = StartCreate();
  box_.RunFor(100ms);
  EXPECT_EQ(look.caught().size(), 1);
  EXPECT_FALSE(contested.ready());
  id.Release();
  EXPECT_FALSE(*box_.Run(std::move(contested)));
}

TEST_F(LookForBid, WaitsUntilTheRecordIsInTheStore) {
  SimStore::Trap record(objects_, {.op = StoreOp::kCreate, .limit = 1}, Fate::kHold);
  Future<Result<bool>> contested = StartCreate();
  box_.RunFor(100ms);
  EXPECT_TRUE(*box_.Run(Bid(store_, kSlot)));
  record.Release();
  EXPECT_TRUE(*box_.Run(std::move(contested)));
}

TEST_F(LookForBid, FollowsASecondCopyOfTheRecordToo) {
  objects_.Write(RecordName(kSlot), Bytes::Copy("record"));
  objects_.Write(BidName(kSlot), Bytes::Copy("."));
  EXPECT_TRUE(*box_.Run(StartCreate()));
}

}  // namespace
}  // namespace varve::sim
