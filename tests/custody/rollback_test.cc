// Stores that keep their id and lose objects: one that is rolled back, and one whose drive
// vanishes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/envelope.h"
#include "catalog/format2.h"
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "custody/log_walk.h"
#include "custody/owned_store.h"
#include "custody/rollback.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

constexpr ClusterId kCluster{1};
constexpr Epoch kOld{1, 10};
constexpr Epoch kNew{3, 30};

class Passthrough : public Store {
 public:
  explicit Passthrough(Store& store) : store_(store) {}

  Future<Status> Create(std::string name, Bytes bytes, Lane lane) override {
    return store_.Create(std::move(name), std::move(bytes), lane);
  }
  Future<Status> CreateOnce(std::string name, Bytes bytes) override {
    return store_.CreateOnce(std::move(name), std::move(bytes));
  }
  Future<Result<Copies>> Overwrite(std::string name, Bytes bytes) override {
    return store_.Overwrite(std::move(name), std::move(bytes));
  }
  Future<Result<bool>> Exists(std::string name, Lane lane) override {
    return store_.Exists(std::move(name), lane);
  }
  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    return store_.Get(std::move(name), options);
  }
  Future<Result<std::vector<ObjectInfo>>> List(std::string prefix, NameRange range,
                                               Lane lane) override {
    return store_.List(std::move(prefix), std::move(range), lane);
  }
  Future<Status> Delete(std::vector<std::string> names) override {
    return store_.Delete(std::move(names));
  }

 private:
  Store& store_;
};

class LikeMinio : public Passthrough {
 public:
  using Passthrough::Passthrough;
  bool may_misplace() const override { return true; }
};

class Rollback : public testing::Test {
 protected:
  Rollback() {
    objects_.Write(std::string(kIdentityName),
                   Seal({}, kIdentityName, format2::Identity{kCluster}, 1));
    Checkpoint(0);
  }
  void TearDown() override { box_.Stop(); }

  static std::string Name(int64_t slot) { return RecordName({kOld, {slot}}); }
  void Write(const Record& record) {
    objects_.Write(NameOf(kCluster, record), SealRecord(kCluster, record));
  }
  void Confirm(int64_t slot) {
    Write({.position = {kOld, {slot}}});
    store_.Note({kOld, {slot}});
    box_.RunFor(200ms);
  }
  void SealAt(int64_t slot) {
    Write({.position = {kNew, {slot}}, .body = EpochStart{{kNew}, kOld}});
  }
  void Checkpoint(int64_t cut, Epoch epoch = kOld) {
    ASSERT_TRUE(
        box_.Run(roots_.Publish({.checkpoint = {{cut}}, .cut_epoch = epoch, .cut_slot = {cut}}))
            .ok());
  }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  Roots roots_{box_.store(), kCluster};
  OwnedStore store_{box_.store(), kIdentityName, kCluster};
};

TEST_F(Rollback, FailsACreateThatWasUnderWayAndTakesItBack) {
  Confirm(1);
  ASSERT_TRUE(box_.Run(store_.Check()).ok());
  SimStore::Trap outage(objects_, {.op = StoreOp::kCreate}, Fate::kHold);
  Future<Status> created = store_.Create(Name(2), {}, Lane::kLog);
  box_.RunFor(500ms);
  objects_.Remove(Name(1));
  outage.Release();
  EXPECT_TRUE(box_.Run(std::move(created)).Is(ErrorCode::kCorrupt));
  EXPECT_FALSE(objects_.Read(Name(2)));
  EXPECT_TRUE(box_.Run(store_.Delete({RootName(1)})).Is(ErrorCode::kCorrupt));
}

TEST_F(Rollback, IsNotHiddenByACheckWhoseAnswerWasHeldUpWithTheCreate) {
  Confirm(1);
  ASSERT_TRUE(box_.Run(store_.Check()).ok());
  SimStore::Trap answers(objects_, {.op = StoreOp::kGet}, Fate::kHoldReply);
  SimStore::Trap request(objects_, {.op = StoreOp::kCreate}, Fate::kHold);
  Future<Status> created = store_.Create(Name(2), {}, Lane::kLog);
  box_.RunFor(500ms);
  objects_.Remove(Name(1));
  answers.Release();
  request.Release();
  EXPECT_TRUE(box_.Run(std::move(created)).Is(ErrorCode::kCorrupt));
  EXPECT_FALSE(objects_.Read(Name(2)));
}

TEST_F(Rollback, EndsTheNodeOnlyOnceItsCreatesHaveBeenTakenBack) {
  Confirm(1);
  ASSERT_TRUE(box_.Run(store_.Check()).ok());
  SimStore::Trap slow(objects_, {.op = StoreOp::kCreate}, Fate::kHoldReply);
  const Future<Status> created = store_.Create(Name(2), {}, Lane::kLog);
  box_.RunFor(200ms);
  objects_.Remove(Name(1));
  TaskScope scope;
  Future<Error> loss = Start(scope, store_.AwaitLoss());
  box_.RunFor(500ms);
  EXPECT_FALSE(loss.ready());
  slow.Release();
  EXPECT_EQ(box_.Run(std::move(loss)).code, ErrorCode::kCorrupt);
  EXPECT_FALSE(objects_.Read(Name(2)));
}

TEST_F(Rollback, IsNotHiddenByARecordThatWasConfirmedAfterIt) {
  Confirm(1);
  ASSERT_TRUE(box_.Run(store_.Check()).ok());
  objects_.Remove(Name(1));
  Confirm(2);
  EXPECT_TRUE(box_.Run(store_.Check()).Is(ErrorCode::kCorrupt));
}

TEST_F(Rollback, IsLeftByABlobToTheRecordThatPointsToIt) {
  Confirm(1);
  ASSERT_TRUE(box_.Run(store_.Check()).ok());
  box_.RunFor(200ms);
  objects_.Remove(Name(1));
  EXPECT_TRUE(box_.Run(store_.Create("blobs/a", {}, Lane::kClient)).ok());
  EXPECT_TRUE(box_.Run(store_.Create(Name(2), {}, Lane::kLog)).Is(ErrorCode::kCorrupt));
}

TEST_F(Rollback, OfOneRecordFailsTheVeryNextCreate) {
  for (const int64_t slot : {1, 2})
    ASSERT_TRUE(box_.Run(store_.Create(Name(slot), {}, Lane::kLog)).ok());
  objects_.Remove(Name(2));
  EXPECT_TRUE(box_.Run(store_.Create(Name(3), {}, Lane::kLog)).Is(ErrorCode::kCorrupt));
  EXPECT_FALSE(objects_.Read(Name(3)));
}

TEST_F(Rollback, OfARecordThatLandedAfterTheNextIsSeen) {
  SimStore::Trap slow(objects_, {StoreOp::kCreate, Name(1)}, Fate::kHold);
  Future<Status> first = store_.Create(Name(1), {}, Lane::kLog);
  ASSERT_TRUE(box_.Run(store_.Create(Name(2), {}, Lane::kLog)).ok());
  slow.Release();
  ASSERT_TRUE(box_.Run(std::move(first)).ok());
  objects_.Remove(Name(1));
  EXPECT_TRUE(box_.Run(store_.Create(Name(3), {}, Lane::kLog)).Is(ErrorCode::kCorrupt));
}

// Expected to fail: only the next walk of the log shows this gap.
TEST_F(Rollback, ThatSparesARecordWhichLandedMeanwhileFailsTheNextCreate) {
  for (const int64_t slot : {1, 2, 3}) {
    ASSERT_TRUE(box_.Run(store_.Create(Name(slot), {}, Lane::kLog)).ok());
  }
  objects_.Remove(Name(2));
  const bool acknowledged = box_.Run(store_.Create(Name(4), {}, Lane::kLog)).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(acknowledged), "acknowledged");
}

TEST_F(Rollback, IsNotSuspectedByAWriterWhoseRecordsWereCollected) {
  ASSERT_TRUE(box_.Run(store_.Create(Name(1), {}, Lane::kLog)).ok());
  SealAt(1);
  Checkpoint(5, kNew);
  objects_.Remove(Name(1));
  EXPECT_TRUE(box_.Run(store_.Create(Name(2), {}, Lane::kLog)).ok());
}

TEST_F(Rollback, IsNotSuspectedOfACollectedRecord) {
  Confirm(1);
  Checkpoint(3);
  objects_.Remove(Name(1));
  EXPECT_TRUE(box_.Run(store_.Check()).ok());
  SealAt(4);
  Checkpoint(5, kNew);
  box_.RunFor(200ms);
  EXPECT_TRUE(box_.Run(store_.Check()).ok());
}

TEST_F(Rollback, IsNotSuspectedOfARecordThatOnlyAStartWhichWasPassedOverLeftOut) {
  constexpr Epoch kPassedOver{2, 20};
  Write({.position = {kPassedOver, {2}}, .body = EpochStart{{kPassedOver}, kOld}});
  SealAt(3);
  Checkpoint(9, kNew);
  EXPECT_FALSE(*box_.Run(HasLost(box_.store(), kCluster, {kOld, {2}})));
  EXPECT_TRUE(*box_.Run(HasLost(box_.store(), kCluster, {kOld, {3}})));
}

// Collection can outrun any listing.
TEST_F(Rollback, IsJudgedWithoutListingTheLog) {
  const SimStore::Trap listings(objects_, {StoreOp::kList, "log/"}, Fate::kFail);
  SealAt(2);
  Checkpoint(9, kNew);
  EXPECT_FALSE(*box_.Run(HasLost(box_.store(), kCluster, {kOld, {1}})));
  EXPECT_TRUE(*box_.Run(HasLost(box_.store(), kCluster, {kOld, {2}})));
}

TEST_F(Rollback, IsNotHiddenByAnotherLeadersCheckpoint) {
  SealAt(2);
  Checkpoint(9, kNew);
  for (const LogPosition lost : {LogPosition{kOld, {2}}, LogPosition{kOld, {3}},
                                 LogPosition{{2, 21}, {5}}, LogPosition{{3, 31}, {5}}}) {
    EXPECT_TRUE(*box_.Run(HasLost(box_.store(), kCluster, lost))) << RecordName(lost);
  }
}

TEST_F(Rollback, IsNotHiddenFromARunningNodeByAStartInTheLostRecordsSlot) {
  Confirm(1);
  objects_.Remove(Name(1));
  SealAt(1);
  EXPECT_TRUE(box_.Run(store_.Check()).Is(ErrorCode::kCorrupt));
}

TEST_F(Rollback, IsNotSuspectedOfARecordThatCannotBeRead) {
  Confirm(1);
  objects_.SetUnreadable(Name(1), true);
  EXPECT_TRUE(box_.Run(store_.Check()).ok());
}

class VanishedDrive : public Rollback {
 protected:
  VanishedDrive() { EXPECT_TRUE(box_.Run(owned_.Check()).ok()); }

  LikeMinio minio_{box_.store()};
  OwnedStore owned_{minio_, kIdentityName, kCluster};
};

// A leader has confirmed five records.
class Gap : public VanishedDrive {
 protected:
  void TearDown() override {
    walk_.Cancel();
    VanishedDrive::TearDown();
  }
  void Lead(OwnedStore& store) {
    for (const int64_t slot : {1, 2, 3, 4, 5}) Confirm(slot);
    store.Note({kOld, {5}});
    walk_.Spawn(
        WalkLog(store, kCluster, [] { return LogPosition{kOld, {5}}; }, [this] { ++asked_; }));
    box_.RunFor(3s);
    EXPECT_EQ(asked_, 0);
  }

  int asked_ = 0;
  TaskScope walk_;
};

TEST_F(Gap, ThatNoCheckpointCoversEndsTheLog) {
  Lead(store_);
  objects_.Remove(Name(2));
  box_.RunFor(15s);
  EXPECT_TRUE(box_.Run(store_.Create(Name(6), {}, Lane::kLog)).Is(ErrorCode::kCorrupt));
}

TEST_F(Gap, ThatACheckpointCoversCostsNothing) {
  Lead(store_);
  objects_.Remove(Name(2));
  box_.RunFor(3s);
  EXPECT_GT(asked_, 0);
  Checkpoint(3);
  box_.RunFor(15s);
  EXPECT_TRUE(box_.Run(store_.Create(Name(6), {}, Lane::kLog)).ok());
}

TEST_F(Gap, IsNotCoveredIfTheRootHasGoneToo) {
  Checkpoint(1);
  Lead(store_);
  objects_.Remove(RootName(2));
  objects_.Remove(Name(3));
  box_.RunFor(3s);
  EXPECT_EQ(asked_, 0);
  EXPECT_TRUE(box_.Run(store_.Create(Name(6), {}, Lane::kLog)).Is(ErrorCode::kCorrupt));
}

TEST_F(Gap, IsNotSuspectedOfRecordsThatAreCollectedDuringTheListing) {
  Lead(store_);
  SimStore::Trap listing(objects_, {StoreOp::kList, "log/"}, Fate::kHold);
  box_.RunFor(3s);
  Checkpoint(3);
  objects_.Remove(Name(2));
  listing.Release();
  box_.RunFor(3s);
  EXPECT_EQ(asked_, 0);
}

TEST_F(Gap, ThatIsOnlyReportedCostsOnlyTime) {
  Lead(owned_);
  const Bytes kept = *objects_.Read(Name(2));
  objects_.Remove(Name(2));
  box_.RunFor(15s);
  EXPECT_TRUE(box_.Run(owned_.Create(Name(6), {}, Lane::kLog)).Is(ErrorCode::kUnavailable));
  objects_.Write(Name(2), kept);
  EXPECT_TRUE(box_.Run(owned_.Create(Name(7), {}, Lane::kLog)).ok());
}

TEST_F(VanishedDrive, FailsACreateThatLandedInTheBareMountPoint) {
  SimStore::Trap slow(objects_, {.op = StoreOp::kCreate}, Fate::kHold);
  Future<Status> created = owned_.Create(Name(1), {}, Lane::kLog);
  box_.RunFor(20ms);
  objects_.Remove(std::string(kIdentityName));
  slow.Release();
  EXPECT_TRUE(box_.Run(std::move(created)).Is(ErrorCode::kUnavailable));
}

TEST_F(VanishedDrive, StopsCreatesAndDeletesOnlyWhileItHidesTheIdOrANotedRecord) {
  Confirm(1);
  owned_.Note({kOld, {1}});
  for (const std::string& hidden : {std::string(kIdentityName), Name(1)}) {
    box_.RunFor(200ms);
    const Bytes kept = *objects_.Read(hidden);
    objects_.Remove(hidden);
    EXPECT_TRUE(box_.Run(owned_.Create("tables/a", {}, Lane::kLog)).Is(ErrorCode::kUnavailable));
    EXPECT_TRUE(box_.Run(owned_.Delete({RootName(1)})).Is(ErrorCode::kUnavailable));
    objects_.Write(hidden, kept);
    EXPECT_TRUE(box_.Run(owned_.Delete({"tables/a"})).ok());
  }
}

TEST_F(VanishedDrive, MakesNoRollbackOfACollectedRecord) {
  objects_.Remove(std::string(kIdentityName));
  EXPECT_TRUE(box_.Run(HasLost(minio_, kCluster, {kOld, {1}})).Is(ErrorCode::kUnavailable));
}

TEST_F(VanishedDrive, HidesNoRollbackThatAStartShows) {
  SealAt(2);
  Checkpoint(9, kNew);
  EXPECT_TRUE(*box_.Run(HasLost(minio_, kCluster, {kOld, {2}})));
}

TEST_F(VanishedDrive, LeavesNoStrayRoot) {
  objects_.Remove(std::string(kIdentityName));
  EXPECT_TRUE(box_.Run(CollectRoots(minio_, kCluster, 257)).Is(ErrorCode::kUnavailable));
  EXPECT_FALSE(objects_.Read(RootName(2)));
}

TEST_F(VanishedDrive, DoesNotHideTheRootsOnceItIsBack) {
  const std::string id(kIdentityName);
  const Bytes marked = Seal({}, id, Identity{kCluster});
  const std::string root = RootName(2, kCluster);
  objects_.Write(root, Seal(kCluster, root, Root{.number = 2}));
  Roots roots(box_.store(), kCluster);
  objects_.Remove(id);
  EXPECT_EQ(box_.Run(roots.Advance())->number, 1);
  objects_.Write(id, marked);
  EXPECT_EQ(box_.Run(roots.Advance())->number, 2);
}

TEST_F(VanishedDrive, FailsItEvenIfTheDriveIsBackBeforeTheIdIsRead) {
  SimStore::Trap away(objects_, {.op = StoreOp::kGet}, Fate::kHold);
  Future<Status> created = owned_.Create(Name(1), {}, Lane::kLog);
  box_.RunFor(300ms);
  objects_.Remove(Name(1));
  away.Release();
  EXPECT_TRUE(box_.Run(std::move(created)).Is(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace varve::sim
