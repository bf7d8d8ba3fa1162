#include "custody/owned_store.h"

#include <gmock/gmock.h>

#include "base/envelope.h"
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "net/event_loop.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

class OwnedStoreTest : public testing::Test {
 protected:
  OwnedStoreTest() { GiveTo({1}); }
  void TearDown() override { box_.Stop(); }

  void GiveTo(ClusterId id) {
    box_.objects().Write(std::string(kIdentityName), Seal({}, kIdentityName, Identity{id}));
  }
  Status Create(std::string name) { return box_.Run(store_.Create(name, {}, Lane::kLog)); }

  Sandbox box_;
  OwnedStore store_{box_.store(), kIdentityName, {1}};
};

TEST_F(OwnedStoreTest, RefusesForGoodOnceTheIdHasChanged) {
  ASSERT_TRUE(Create("log/a").ok());
  GiveTo({2});
  EXPECT_TRUE(Create("log/b").Is(ErrorCode::kCorrupt));
  GiveTo({1});
  EXPECT_TRUE(Create("log/c").Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(box_.Run(store_.Delete({"log/a"})).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(box_.objects().Read("log/a"));
  EXPECT_FALSE(box_.objects().Read("log/c"));
}

TEST_F(OwnedStoreTest, DeletesNothingInAnotherStore) {
  ASSERT_TRUE(Create("tables/a").ok());
  GiveTo({2});
  EXPECT_TRUE(box_.Run(store_.Delete({"tables/a"})).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(box_.objects().Read("tables/a"));
}

TEST_F(OwnedStoreTest, TakesBackARootThatLandedInAnotherStore) {
  SimStore::Trap late(box_.objects(), {.op = StoreOp::kCreate}, Fate::kHold);
  Future<Status> created = store_.Create(RootName(9), {}, Lane::kLog);
  box_.RunFor(100ms);
  ASSERT_FALSE(late.caught().empty());
  GiveTo({2});
  late.Release();
  EXPECT_TRUE(box_.Run(std::move(created)).Is(ErrorCode::kCorrupt));
  EXPECT_FALSE(box_.objects().Read(RootName(9)));
}

TEST_F(OwnedStoreTest, OutlastsAnIdThatCannotBeRead) {
  for (const Fate fate : {Fate::kFail, Fate::kGarble}) {
    const SimStore::Trap trap(box_.objects(), {.op = StoreOp::kGet}, fate);
    EXPECT_TRUE(Create("log/a").Is(ErrorCode::kUnavailable));
  }
  EXPECT_TRUE(Create("log/a").ok());
}

// Answers its one Get when it is told to, and counts the calls that come once it counts as gone.
struct HeldStore : Store {
  Future<Result<Bytes>> Get(std::string /*name*/, GetOptions /*options*/) override {
    return id.future();
  }
  Future<Status> Create(std::string /*name*/, Bytes /*bytes*/, Lane /*lane*/) override {
    return Count<Done>();
  }
  Future<Status> CreateOnce(std::string /*name*/, Bytes /*bytes*/) override {
    return Count<Done>();
  }
  Future<Status> Delete(std::vector<std::string> /*names*/) override { return Count<Done>(); }
  Future<Result<Copies>> Overwrite(std::string /*name*/, Bytes /*bytes*/) override {
    return Count<Copies>();
  }
  Future<Result<bool>> Exists(std::string /*name*/, Lane /*lane*/) override {
    return Count<bool>();
  }
  Future<Result<std::vector<ObjectInfo>>> List(std::string /*prefix*/, NameRange /*range*/,
                                               Lane /*lane*/) override {
    return Count<std::vector<ObjectInfo>>();
  }

  template <typename T>
  Future<Result<T>> Count() {
    if (gone) ++late_calls;
    return Promise<Result<T>>().future();
  }

  Promise<Result<Bytes>> id;
  bool gone = false;
  int late_calls = 0;
};

// Ends in the turn in which the store answers a request that it has given up, and just before.
Task<> AbandonAndEnd(HeldStore& store, std::function<Future<Status>(Store&)> request) {
  OwnedStore owned(store, kIdentityName, {1});
  std::ignore = request(owned);
  const Promise<Done> stop;
  Executor::Current().Post([&] {
    stop.Set({});
    store.id.Set(Seal({}, kIdentityName, Identity{{1}}));
  });
  co_await stop.future();
  store.gone = true;
}

TEST(OwnedStoreAtExit, ACreateEndsWithTheProgramsTask) {
  HeldStore store;
  RunTask(AbandonAndEnd(store, [](Store& owned) { return owned.Create("a", {}, Lane::kLog); }));
  EXPECT_EQ(store.late_calls, 0);
}

TEST(OwnedStoreAtExit, ADeleteEndsWithTheProgramsTask) {
  HeldStore store;
  RunTask(AbandonAndEnd(store, [](Store& owned) { return owned.Delete({"a"}); }));
  EXPECT_EQ(store.late_calls, 0);
}

}  // namespace
}  // namespace varve::sim
