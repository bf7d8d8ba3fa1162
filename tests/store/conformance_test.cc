// Store's contract, on every back end.
#include "store/store_clock.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Conformance : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() != "Directory") {
      Minio::Require();
      if (IsSkipped() || HasFailure()) return;
      minio_ = std::make_unique<Minio>(GetParam() == "MinioHttps");
      url_ = "s3://bucket/a prefix+&/ü";
    }
    store_ = std::make_unique<BlockingStore>(StoreOptions{.url = url_});
  }

  // A second copy of a slow create may land after a delete, and bring the object back.
  void SendNoCopiesOfCreates() {
    StoreOptions options{.url = url_};
    options.tuning.hedged_bytes = 0;
    store_ = std::make_unique<BlockingStore>(options);
  }

  Variable any_disk_{"VARVE_ACCEPT_NO_JOURNAL", "yes"};
  TemporaryDirectory directory_;
  std::string url_ = "file://" + directory_.path();
  std::unique_ptr<Minio> minio_;
  std::unique_ptr<BlockingStore> store_;
};

TEST_P(Conformance, ObjectsOfAnySizeComeBackWholeInEveryLane) {
  for (const Lane lane : {Lane::kLog, Lane::kClient, Lane::kBulk, Lane::kCompaction}) {
    for (const size_t size : {size_t{0}, size_t{1}, kMiB, 5 * kMiB + 3}) {
      const std::string name = fmt::format("tables/{}-{}", static_cast<int>(lane), size);
      const std::string bytes = RandomText(size);
      ASSERT_EQ(Message(store_->Create(name, bytes, lane)), "OK");
      EXPECT_TRUE(store_->Text(name, {.lane = lane, .durable = true}) == bytes) << name;
    }
  }
}

TEST_P(Conformance, SecondCreateIsRefusedAndChangesNothing) {
  ASSERT_TRUE(store_->Create("log/1-a/7", "first").ok());
  EXPECT_TRUE(store_->Create("log/1-a/7", "second").Is(ErrorCode::kExists));
  EXPECT_TRUE(store_->Create("log/1-a/7", RandomText(3 * kMiB)).Is(ErrorCode::kExists));
  EXPECT_EQ(store_->Text("log/1-a/7"), "first");
}

TEST_P(Conformance, CreateOnceTakesOnlyAFreeName) {
  ASSERT_EQ(Message(store_->CreateOnce("claim/2", "first")), "OK");
  EXPECT_TRUE(store_->CreateOnce("claim/2", "second").Is(ErrorCode::kExists));
  EXPECT_EQ(store_->Text("claim/2"), "first");
}

TEST_P(Conformance, LookSeesWhatAnotherProcessHasJustDoneInEveryLane) {
  BlockingStore other({.url = url_});
  for (const Lane lane : {Lane::kLog, Lane::kClient, Lane::kBulk, Lane::kCompaction}) {
    EXPECT_EQ(store_->Look("tables/a", lane), "absent");
    ASSERT_TRUE(other.CreateOnce("tables/a", "bytes").ok());
    EXPECT_EQ(store_->Look("tables/a", lane), "present");
    ASSERT_EQ(store_->Text("tables/a"), "bytes");
    ASSERT_TRUE(other.Delete({"tables/a"}).ok());
  }
}

// After a freeze, a read by age has only a look to show it the time.
TEST_P(Conformance, LookBringsTheDate) {
  ASSERT_TRUE(BlockingStore({.url = url_}).Create("epochs/1", "claim").ok());
  ASSERT_FALSE(store_->async().date());
  ASSERT_EQ(store_->Look("epochs/2", Lane::kLog), "absent");
  EXPECT_TRUE(store_->async().date());
}

TEST(StoreClock, IgnoresALateAnswerToAnOlderRequest) {
  StoreClock clock;
  clock.Set(2s, Timestamp{} + 2h);
  clock.Set(1s, Timestamp{} + 1h);
  EXPECT_GE(clock.Read(), Timestamp{} + 2h);
}

TEST_P(Conformance, RacingCreatesHaveOneWinner) {
  BlockingStore other({.url = url_});
  for (int slot = 0; slot < 20; ++slot) {
    const std::string name = fmt::format("log/{}/record", slot);
    std::vector<Future<Status>> creates;
    creates.reserve(6);
    for (int racer = 0; racer < 6; ++racer) {
      Store& store = (racer % 2 == 0 ? *store_ : other).async();
      creates.push_back(store.Create(name, Bytes(std::to_string(racer)), Lane::kLog));
    }
    std::vector<std::string> winners;
    for (int racer = 0; racer < 6; ++racer) {
      const Status created = store_->Wait(std::move(creates[racer]));
      ASSERT_TRUE(created.ok() || created.Is(ErrorCode::kExists)) << Message(created);
      if (created.ok()) winners.push_back(std::to_string(racer));
    }
    EXPECT_THAT(winners, ElementsAre(store_->Text(name)));
  }
}

TEST_P(Conformance, RangesAreCutAtTheEndOfTheObject) {
  ASSERT_TRUE(store_->Create("blobs/digits", "0123456789").ok());
  ASSERT_TRUE(store_->Create("blobs/empty", "").ok());
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 2, .size = 3}), "234");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 7}), "789");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 7, .size = 100}), "789");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 7, .size = UINT64_MAX - 1}), "789");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 3, .size = 0}), "");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = 10, .size = 1}), "");
  EXPECT_EQ(store_->Text("blobs/digits", {.offset = UINT64_MAX, .size = 2}), "");
  EXPECT_EQ(store_->Text("blobs/empty", {.size = 5}), "");
}

TEST_P(Conformance, MissingAndDeletedObjectsAreNotFound) {
  SendNoCopiesOfCreates();
  EXPECT_TRUE(store_->Get("roots/1").Is(ErrorCode::kNotFound));
  ASSERT_TRUE(store_->Create("tables/a", "bytes").ok());
  ASSERT_EQ(store_->Text("tables/a", {.size = 2}), "by");
  EXPECT_EQ(Message(store_->Delete({"tables/a", "tables/never", "nowhere/at/all"})), "OK");
  EXPECT_TRUE(store_->Get("tables/a", {.size = 2}).Is(ErrorCode::kNotFound));
  EXPECT_TRUE(store_->Delete({}).ok());
}

TEST_P(Conformance, ListingIsOrderedAndStartsAfterAName) {
  for (const char* name : {"log/2/1", "log/1/2", "log/1/1", "log/1-a/1", "logs", "cluster"}) {
    ASSERT_TRUE(store_->Create(name, name).ok());
  }
  EXPECT_THAT(store_->Names(""),
              ElementsAre("cluster", "log/1-a/1", "log/1/1", "log/1/2", "log/2/1", "logs"));
  EXPECT_THAT(store_->Names("log/", "log/1/1"), ElementsAre("log/1/2", "log/2/1"));
  EXPECT_THAT(store_->Names("log/", "log/1-a/1"), ElementsAre("log/1/1", "log/1/2", "log/2/1"));
  EXPECT_THAT(store_->Names("log/", "log/2"), ElementsAre("log/2/1"));
  EXPECT_THAT(store_->Names("log/1/", "a"), ElementsAre("log/1/1", "log/1/2"));
  EXPECT_THAT(store_->Names("log/1/", "z"), IsEmpty());
  EXPECT_THAT(store_->Names("blobs/"), IsEmpty());
  EXPECT_EQ(store_->List("")->front().size, 7);
}

TEST_P(Conformance, ListingsAndDeletesSpanPages) {
  SendNoCopiesOfCreates();
  std::vector<std::string> names;
  std::vector<Future<Status>> creates;
  for (int slot = 0; slot < 1100; ++slot) {
    names.push_back(fmt::format("log/1/{:016x}", slot));
    creates.push_back(store_->async().Create(names.back(), Bytes(names.back()), Lane::kLog));
  }
  for (Future<Status>& create : creates) ASSERT_EQ(Message(store_->Wait(std::move(create))), "OK");
  EXPECT_EQ(store_->Names("log/"), names);
  EXPECT_EQ(store_->Names("log/", names[9]).size(), 1090);
  EXPECT_THAT(store_->Names("log/", {names[9], names[11]}), ElementsAre(names[10], names[11]));
  EXPECT_EQ(store_->Names("log/", {"", names[1050] + "x"}).size(), 1051);
  EXPECT_EQ(Message(store_->Delete(names)), "OK");
  EXPECT_THAT(store_->Names(""), IsEmpty());
}

TEST_P(Conformance, TrialPassesAndLeavesNothing) {
  SendNoCopiesOfCreates();
  EXPECT_EQ(Message(store_->TryOut()), "OK");
  EXPECT_THAT(store_->Names(""), IsEmpty());
}

TEST_P(Conformance, ClosingWithRequestsUnderWayLeavesOnlyWholeObjects) {
  const Bytes bytes(RandomText(2 * kMiB));
  {
    BlockingStore closing({.url = url_});
    auto first = closing.async().Create("blobs/first", bytes, Lane::kBulk);
    for (int i = 0; i < 30; ++i) {
      std::ignore = closing.async().Create(fmt::format("blobs/{}", i), bytes, Lane::kBulk);
    }
    ASSERT_TRUE(closing.Wait(std::move(first)).ok());
  }
  const auto objects = store_->List("");
  ASSERT_THAT(*objects, testing::Not(IsEmpty()));
  for (const ObjectInfo& object : *objects) EXPECT_EQ(object.size, bytes.size());
}

INSTANTIATE_TEST_SUITE_P(Stores, Conformance, testing::Values("Directory", "Minio", "MinioHttps"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace varve
