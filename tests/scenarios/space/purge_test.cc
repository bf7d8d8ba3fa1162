// PURGE, checked by searching every byte of the store and of the nodes' disks.
#include <set>

#include <gtest/gtest-spi.h>

#include "catalog/clone_hold.h"
#include "layers/filter/filter.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;

constexpr int kKeys = 300;
constexpr size_t kSecretBytes = 24;

std::string Customer(int number) { return fmt::format("customer/{:04}", number); }

class Purging : public testing::Test {
 protected:
  explicit Purging(uint64_t seed = 1)
      : cluster_({.node = {.storage = {.table_bytes = 8 * kKiB,
                                       .runs = 4,
                                       .step_bytes = 32 * kKiB,
                                       .listed_objects = 2},
                           .disk_bytes = 64 * kMiB},
                  .seed = seed,
                  .like_minio = seed % 2 == 0}) {}

  std::string Noise(size_t bytes) {
    std::string noise(bytes, '\0');
    for (char& byte : noise) byte = static_cast<char>(cluster_.world().random().Next());
    return noise;
  }

  // Ten to a commit, so that large values share their blobs.
  void Load(int first, int end, bool with_large_values = true) {
    for (int number = first; number < end;) {
      Commit commit;
      for (const int last = number + 10; number < last; ++number) {
        std::string value = Noise(with_large_values && number % 5 == 0 ? 5 * kKiB : 100);
        secrets_[number].push_back(value.substr(8, kSecretBytes));
        commit.ops.push_back({.key = Customer(number), .value = Bytes(std::move(value))});
      }
      ASSERT_EQ(Outcome(cluster_.leader().Submit(std::move(commit))), "OK");
    }
  }

  void ReadEverywhere(int number) {
    for (TestNode& node : cluster_.nodes()) {
      for (int i = 0; i < 3; ++i) node.Get(Customer(number));
    }
  }

  // The folders of the store, and the nodes, that have any value that the customer has had.
  std::set<std::string> Traces(int number) {
    std::set<std::string> places;
    const auto search = [&](const Bytes& bytes, const std::string& place) {
      for (const std::string& secret : secrets_[number]) {
        if (bytes.view().find(secret) != std::string_view::npos) places.insert(place);
      }
    };
    for (const std::string& name : cluster_.store().Names()) {
      search(*cluster_.store().Read(name), name.substr(0, name.find('/')));
    }
    for (TestNode& node : cluster_.nodes()) {
      if (!node.running()) continue;
      for (const Piece& unit : node.disk().List()) {
        search(*node.disk().Read(unit, {0, unit.size}, false).Take(), node.name());
      }
    }
    return places;
  }

  // With no more than a checkpoint, which is all that a purge may count on.
  void LetRetentionPass() {
    cluster_.Set("retention", 1s);
    cluster_.RunFor(3s);
  }

  Pending<Status> Purge(TestNode& node, KeyRange range) {
    return clients_.emplace_back(node.Connect()).Call([range](Session& session) {
      return session.Purge(range);
    });
  }
  Status Purge(int number) {
    return Purge(cluster_.follower(), {.prefix = Customer(number)}).get();
  }

  TestCluster cluster_;
  std::deque<TestClient> clients_;
  std::map<int, std::vector<std::string>> secrets_;
};

TEST_F(Purging, ErasesAValueFromTablesBlobsTheLogAndEveryCache) {
  Load(0, kKeys);
  cluster_.Cycle();
  Load(100, 110);
  for (const int number : {100, 101}) ReadEverywhere(number);
  EXPECT_THAT(Traces(101), IsSupersetOf({"tables", "log", "n0", "n1", "n2"}));
  EXPECT_GE(Traces(100).size(), 2) << "its blobs, and some cache";
  for (const int number : {100, 101}) cluster_.Delete(Customer(number));
  LetRetentionPass();

  const KeyRange both{Bound{Customer(99), false}, Bound{Customer(101)}};
  ASSERT_EQ(Outcome(Purge(cluster_.follower(), both).get()), "OK");
  for (const int number : {100, 101}) EXPECT_THAT(Traces(number), IsEmpty());
  RestartAll(cluster_);
  cluster_.ExpectMatchesOracle();
}

TEST_F(Purging, FindsALargeValueWhosePointerCompactionHasDropped) {
  Load(0, kKeys);
  const Timestamp deleted = cluster_.Delete(Customer(100));
  LetRetentionPass();
  cluster_.MoveHorizonPast(deleted);
  ASSERT_THAT(Traces(100), IsSupersetOf({"blobs"}));
  ASSERT_EQ(Outcome(Purge(100)), "OK");
  EXPECT_THAT(Traces(100), IsEmpty());
}

// Two versions of the neighbour point to one value, so the blob seems to have no dead bytes.
TEST_F(Purging, FindsALargeValueBesideOneThatAChangeOfExpiryShares) {
  Load(0, 10 * kKeys);  // So that compaction finds too little dead to act on.
  const std::string secret = Noise(5 * kKiB);
  secrets_[1].push_back(secret.substr(8, kSecretBytes));
  Commit both = Write(OpKind::kPut, Customer(1), secret);
  both.ops.push_back({.key = "neighbour", .value = Bytes(Noise(6 * kKiB))});
  Commit renewal = Write(OpKind::kExpire, "neighbour");
  renewal.expiries = {Expiry::After(1h)};
  TestClient client = cluster_.follower().Connect();
  auto answers = std::array{client.SubmitAsync(both), client.SubmitAsync(renewal)};
  for (auto& answer : answers) ASSERT_EQ(Outcome(answer.get()), "OK");
  ASSERT_EQ(cluster_.times_reached("expiry.pointer_shared"), 1U);
  cluster_.Delete(Customer(1));
  cluster_.Cycle();
  LetRetentionPass();

  ASSERT_THAT(Traces(1), IsSupersetOf({"blobs"}));
  ASSERT_EQ(Outcome(Purge(1)), "OK");
  EXPECT_THAT(Traces(1), IsEmpty());
  cluster_.ExpectMatchesOracle();
}

TEST_F(Purging, ErasesAKeyFromTimersAndIndexesAndSparesItsNeighbours) {
  const CreateIndex create{{.name = "town", .prefix = "customer/", .fields = {"town"}}};
  ASSERT_EQ(Outcome(cluster_.leader().Submit(create)), "OK");
  cluster_.Cycle();
  std::vector<std::string> keys;
  const auto write = [&](int number, int town, std::optional<Duration> life) {
    Commit commit = Write(OpKind::kPut, keys.at(number), fmt::format(R"({{"town":{}}})", town));
    if (life) commit.expiries = {Expiry::After(*life)};
    ASSERT_EQ(Outcome(cluster_.leader().Submit(std::move(commit))), "OK");
  };
  for (int number = 0; number < 1'000; ++number) {
    keys.push_back(Customer(number) + Noise(4 * kSecretBytes));
    write(number, number % 10, number % 2 == 0 ? 1h : 90s);
  }
  cluster_.Cycle();
  write(100, 11, std::nullopt);  // It is blind, so the old timer stays set.
  write(103, 11, 1h);
  cluster_.Cycle();
  for (const int number : {100, 102}) {
    secrets_[number].push_back(keys[number].substr(2 * kSecretBytes, kSecretBytes));
    cluster_.Delete(keys[number]);
  }
  LetRetentionPass();

  ASSERT_THAT(Traces(100), IsSupersetOf({"tables"}));
  const KeyRange some{Bound{Customer(50)}, Bound{Customer(150)}};
  ASSERT_EQ(Outcome(Purge(cluster_.follower(), some).get()), "OK");
  for (const int number : {100, 102}) EXPECT_THAT(Traces(number), IsEmpty()) << number;

  RestartAll(cluster_);
  const auto count = [&](std::string_view town) {
    auto filter = std::make_shared<Filter>();
    EXPECT_TRUE(filter->Where("town", "=", town).ok());
    return cluster_.follower()
        .Scan({}, {.range = {.prefix = "customer/"}, .filter = filter})
        .size();
  };
  EXPECT_EQ(count("0"), 99);
  EXPECT_EQ(count("3"), 99);
  EXPECT_EQ(count("11"), 1);
  // Only their timers can get the expired rows deleted.
  cluster_.Set("checkpoint-interval", 1h);
  cluster_.RunFor(90s);
  const ViewPtr view = cluster_.leader().view();
  for (const int number : {51, 101, 149}) {
    const std::optional<RowView> row = view->FindInIngest(Space::kRows, keys[number], {});
    EXPECT_TRUE(row && row->kind == RowKind::kDelete) << number;
  }
}

TEST_F(Purging, FindsATableThatADeposedLeaderUploadedLate) {
  Load(0, 10 * kKeys, /*with_large_values=*/false);
  cluster_.Cycle(2);
  cluster_.RunFor(5s);  // Until their tickets have been swept.
  // One in each stripe, so that no sweep of a few can find them all.
  for (const std::string& name : cluster_.store().Names("tables/")) {
    ObjectId stray = *ParseObjectName(ObjectKind::kTable, name);
    ++stray.nonce;
    cluster_.store().Write(ObjectName(ObjectKind::kTable, stray), Bytes(secrets_[101].front()));
  }
  cluster_.Delete(Customer(101));
  LetRetentionPass();
  ASSERT_EQ(Outcome(Purge(101)), "OK");
  EXPECT_THAT(Traces(101), IsEmpty());
}

TEST_F(Purging, RewritesOnlyTheTablesOfItsRangeAndNoBlobOfOtherKeys) {
  Load(0, 10 * kKeys, /*with_large_values=*/false);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(
                Commit{.ops = {{.key = "photo/1", .value = Bytes(Large('a'))},
                               {.key = "photo/2", .value = Bytes(Large('b'))}}})),
            "OK");
  cluster_.Cycle();
  for (const std::string key : {"photo/1", "customer/0101"}) cluster_.Delete(key);
  cluster_.Cycle();
  const std::vector<std::string> tables = cluster_.store().Names("tables/");
  ASSERT_GT(tables.size(), 30);
  LetRetentionPass();
  ASSERT_EQ(Outcome(Purge(101)), "OK");
  EXPECT_THAT(Traces(101), IsEmpty());
  EXPECT_LE(std::ranges::count_if(tables, [&](auto& name) { return !cluster_.store().Read(name); }),
            3);
  EXPECT_EQ(cluster_.times_reached("blob.drain_started"), 0);
}

TEST_F(Purging, OpenBugRewritesTheBlobsOfOtherKeys) {
  Load(0, 10 * kKeys);
  const std::vector<std::string> blobs = cluster_.store().Names("blobs/");
  for (const int number : {100, 1'000, 2'000}) cluster_.Delete(Customer(number));
  LetRetentionPass();
  ASSERT_EQ(Outcome(Purge(100)), "OK");
  const auto rewritten =
      std::ranges::count_if(blobs, [&](auto& name) { return !cluster_.store().Read(name); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rewritten, 1), "rewritten");
}

TEST_F(Purging, NamesThePinOrCursorThatKeepsAVersionInItsRangeAndNoOther) {
  Load(0, kKeys);
  cluster_.Delete(Customer(7));
  const Timestamp held = cluster_.Put("other", "v");
  const int64_t pin = cluster_.Pin(held);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(MoveCursor{"billing", held})), "OK");
  cluster_.Delete(Customer(101));
  LetRetentionPass();

  ASSERT_EQ(Outcome(Purge(7)), "OK");
  EXPECT_THAT(Traces(7), IsEmpty());
  EXPECT_THAT(Purge(101).error().message, HasSubstr(fmt::format("pin {} at {}", pin, held)));
  cluster_.ExpectMatchesOracle(held);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(RemovePin{pin})), "OK");
  EXPECT_THAT(Purge(101).error().message, HasSubstr("cursor billing"));
  ASSERT_EQ(Outcome(cluster_.leader().Submit(MoveCursor{"billing"})), "OK");
  ASSERT_EQ(Outcome(Purge(101)), "OK");
  EXPECT_THAT(Traces(101), IsEmpty());
}

TEST_F(Purging, NamesAClonesHold) {
  Load(0, kKeys);
  cluster_.Delete(Customer(101));
  LetRetentionPass();
  const std::unique_ptr<Store> store = cluster_.store().Connect(cluster_.outside());
  {
    CloneHold hold(*store);
    TaskScope scope;
    ASSERT_EQ(Outcome(Pending(cluster_, Start(scope, hold.Take())).get()), "OK");
    EXPECT_THAT(Purge(101).error().message, HasSubstr("varve clone"));
  }
  cluster_.RunFor(kHoldLifetime);
  ASSERT_EQ(Outcome(Purge(101)), "OK");
  EXPECT_THAT(Traces(101), IsEmpty());
}

TEST_F(Purging, NamesANodeWhoseDiskHangs) {
  Load(0, kKeys);
  cluster_.Cycle();
  cluster_.Delete(Customer(101));
  LetRetentionPass();
  TestNode& hung = cluster_.follower(1);
  hung.disk().Stall();
  const Status refused = Purge(101);
  ASSERT_FALSE(refused.ok());
  EXPECT_THAT(refused.error().message, HasSubstr("node " + hung.name()));
  hung.disk().Resume();
  ASSERT_EQ(Outcome(Purge(101)), "OK");
  EXPECT_THAT(Traces(101), IsEmpty());
}

class PurgingAmidFaults : public testing::WithParamInterface<int>, public Purging {
 protected:
  PurgingAmidFaults() : Purging(GetParam()) {}
};

TEST_P(PurgingAmidFaults, EndsWithNoTraceAndEveryLiveRow) {
  Random& random = cluster_.world().random();
  for (int round = 0; round < 4; ++round) {
    const int first = 10 * random.Between(0, 10);
    Load(round == 0 ? 0 : first, round == 0 ? kKeys : first + 100);
    if (random.Chance(0.7)) cluster_.Cycle();
    ReadEverywhere(100);
  }
  for (int number = 50; number < 150; ++number) cluster_.Delete(Customer(number));
  LetRetentionPass();
  cluster_.Set("checkpoint-interval", random.Spread(200ms, 5s));
  cluster_.store().conditions().most_latency = 30ms;

  TestNode& asked = cluster_.follower();
  Pending<Status> purge = Purge(asked, {Bound{Customer(50)}, Bound{Customer(150), false}});
  for (int fault = 0; fault < 3; ++fault) {
    cluster_.RunFor(random.Spread(10ms, 2s));
    if (TestNode& leader = cluster_.leader(); &leader != &asked) leader.Restart();
    Load(200, 220);
  }
  const Status purged = purge.get();
  ASSERT_EQ(Outcome(purged), "OK") << purged.error().message;
  for (int number = 50; number < 150; ++number) EXPECT_THAT(Traces(number), IsEmpty()) << number;
  cluster_.CatchUp();
  cluster_.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PurgingAmidFaults, testing::Range(1, 17));

}  // namespace
}  // namespace varve::sim
