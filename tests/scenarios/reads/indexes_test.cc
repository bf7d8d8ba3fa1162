// Indexes. The simulator's runs compare their lookups with its model; these show what they cost.
#include <map>

#include <gtest/gtest-spi.h>

#include "layers/filter/filter.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string Owned(std::string_view owner, size_t padding = 0) {
  return fmt::format(R"({{"owner":{},"p":"{}"}})", owner, std::string(padding, 'p'));
}

RangeQuery Where(std::string_view op, std::string_view owner, bool reverse = false) {
  auto filter = std::make_shared<Filter>();
  EXPECT_TRUE(filter->Where("owner", op, owner).ok());
  if (op == ">=") EXPECT_TRUE(filter->Where("owner", "<=", owner).ok());
  return {.range = {.prefix = "s"}, .reverse = reverse, .limit = 7, .filter = std::move(filter)};
}

class Indexes : public testing::Test {
 protected:
  // A step of a build takes a few dozen rows.
  Indexes() : cluster_({.node = {.storage = {.step_bytes = 8 * kKiB}}}) {}

  void Create() {
    const CreateIndex create{{.name = "owner", .prefix = "s", .fields = {"owner"}}};
    ASSERT_EQ(Outcome(cluster_.follower().Submit(create)), "OK");
  }

  const Tree& tree() {
    tree_ = cluster_.leader().view()->checkpoint->manifest().tree;
    return tree_;
  }

  void AwaitReady() {
    const auto is_ready = [](TestNode& node) {
      if (!node.healthy()) return true;
      const ViewPtr view = node.view();
      const auto& built = view->checkpoint->manifest().tree.indexes;
      const IndexProgress* progress = FindIndex(built, view->state->indexes.at(0).id);
      return progress != nullptr && progress->ready();
    };
    cluster_.CatchUp();
    cluster_.WaitUntil([&] { return std::ranges::all_of(cluster_.nodes(), is_ready); }, "an index");
  }

  // Row i belongs to owner (i + shift) % 10.
  Timestamp Load(int rows, int shift = 0, OpKind kind = OpKind::kPut) {
    Commit commit;
    for (int row = 0; row < rows; ++row) {
      Op& op = commit.ops.emplace_back(kind, Shipment(row));
      if (kind == OpKind::kPut) op.value = Bytes(Owned(std::to_string((row + shift) % 10)));
    }
    return cluster_.leader().Submit(commit)->ts;
  }

  uint64_t Entries() {
    uint64_t rows = 0;
    for (const varve::Run& run : tree().entry_runs) {
      for (const TableInfo& table : run.tables) rows += table.rows;
    }
    return rows;
  }

  // Each healthy node's index gives, both ways, what a scan gives that can use none.
  Rows LookUp(std::string_view owner, ReadTime when = {}, bool by_index = true) {
    const Rows scanned = cluster_.leader().Scan(when, Where(">=", owner));
    for (TestNode& node : cluster_.nodes()) {
      if (!node.healthy()) continue;
      const uint64_t pages = cluster_.times_reached("index.page_served");
      EXPECT_EQ(node.Scan(when, Where("=", owner)), scanned);
      EXPECT_EQ(node.Scan(when, Where("=", owner, true)), Rows(scanned.rbegin(), scanned.rend()));
      EXPECT_EQ(cluster_.times_reached("index.page_served") > pages, by_index);
    }
    return scanned;
  }

  TestCluster cluster_;
  Tree tree_;
};

TEST_F(Indexes, EqualityIsTheFiltersOwn) {
  const std::vector<std::string> owners = {"1",           "1.0",  "10e-1",     R"("1")",
                                           R"("1.0")",    "true", R"("true")", "null",
                                           R"("\u0061")", "-0",   "[1]",       R"({"a":1})"};
  Create();
  AwaitReady();
  for (size_t i = 0; i < owners.size(); ++i) cluster_.Put(fmt::format("s{}", i), Owned(owners[i]));
  cluster_.Put("s-broken", R"({"owner":1)");
  cluster_.Put("t-outside", Owned("1"));
  for (int place = 0; place < 2; ++place, cluster_.Cycle()) {
    for (const auto& [owner, rows] : std::map<std::string, size_t>{
             {"1", 5}, {R"("1")", 4}, {"true", 1}, {"null", 1}, {"a", 1}, {"0", 1}, {"2", 0}}) {
      EXPECT_EQ(LookUp(owner).size(), rows) << owner;
    }
  }
}

TEST_F(Indexes, AReadFromBeforeItWasReadyScansAndALaterOneSeesItsOwnTime) {
  const Timestamp before = Load(100);
  Load(100, 1);
  Create();
  AwaitReady();
  const Timestamp first = Load(100, 2);
  const Timestamp second = Load(50, 3);
  const Timestamp third = Load(20, 0, OpKind::kDelete);
  for (int place = 0; place < 2; ++place, cluster_.Cycle()) {
    EXPECT_EQ(LookUp("3", before, /*by_index=*/false).size(), 10);
    EXPECT_EQ(LookUp("3", first).size(), 10);
    EXPECT_NE(LookUp("3", second), LookUp("3", first));
    EXPECT_EQ(LookUp("3", third).size(), 8);
  }
}

TEST_F(Indexes, TheNewestRowsAreFoundBeforeTheyHaveEntries) {
  Create();
  AwaitReady();
  const Pause behind("index.ingest_lags");
  Load(100);
  EXPECT_EQ(LookUp("3").size(), 10);
  Load(5'000, 1);
  EXPECT_EQ(LookUp("3").size(), 500);
}

TEST_F(Indexes, ABuildGoesOnUnderANewLeaderAndMissesNoWriteOnEitherSideOfIt) {
  Load(1'000);
  Create();
  const auto has_passed = [&](int row) {
    return
        [this, row] { return !tree().indexes.empty() && tree().indexes[0].Covers(Shipment(row)); };
  };
  cluster_.WaitUntil(has_passed(200), "some steps");
  Load(1'000, 1);
  cluster_.Checkpoint();
  ASSERT_FALSE(tree().indexes[0].ready());
  cluster_.leader().Kill();
  EXPECT_TRUE(has_passed(200)());
  AwaitReady();
  EXPECT_EQ(LookUp("3").size(), 100);
}

TEST_F(Indexes, LargeValuesCountersAndExpiry) {
  cluster_.Put("s1", Owned("7", 100 * kKiB));
  Create();
  AwaitReady();
  Commit brief = Write(OpKind::kPut, "s2", Owned("7", 8 * kKiB));
  brief.expiries = {Expiry::After(20s)};
  const Timestamp end = cluster_.follower().Submit(brief)->ts + 20s;
  cluster_.Put("s3", Owned("7"));
  cluster_.Put("s3", "1");
  ASSERT_EQ(Outcome(cluster_.leader().Submit(Increment("s3"))), "OK");
  EXPECT_EQ(LookUp("7").size(), 2);
  cluster_.Cycle();
  cluster_.RunFor(21s);
  cluster_.Put("s1", Owned("8", 100 * kKiB));
  for (int place = 0; place < 2; ++place, cluster_.Cycle()) {
    EXPECT_EQ(LookUp("7", end - 1us).size(), 2);
    EXPECT_EQ(LookUp("7", end).size(), 1);
    EXPECT_THAT(LookUp("7"), IsEmpty());
  }
}

TEST_F(Indexes, OnlyAChangedTermCostsAnEntryAndDeadOnesGo) {
  Load(200);
  Create();
  AwaitReady();
  Load(200);
  cluster_.Cycle();
  EXPECT_EQ(Entries(), 200);
  cluster_.MoveHorizonPast(Load(200, 1) + 5s);
  cluster_.Cycle(2);
  EXPECT_EQ(Entries(), 200);
  cluster_.MoveHorizonPast(Load(200, 0, OpKind::kDelete) + 5s);
  cluster_.Cycle(2);
  EXPECT_EQ(Entries(), 0);
}

TEST_F(Indexes, OneThatIsDroppedLeavesNothingAndItsNamesakeStartsAfresh) {
  Load(100);
  Create();
  AwaitReady();
  ASSERT_EQ(Outcome(cluster_.leader().Submit(DropIndex{"owner"})), "OK");
  const Timestamp between = Load(100, 1);
  EXPECT_EQ(LookUp("3", {}, /*by_index=*/false).size(), 10);
  Load(100, 2);
  Create();
  AwaitReady();
  cluster_.Cycle();
  EXPECT_EQ(Entries(), 100);
  EXPECT_EQ(LookUp("3").size(), 10);
  EXPECT_EQ(LookUp("3", between, /*by_index=*/false).size(), 10);
}

TEST_F(Indexes, RowsThatTheStoreHidesForAWhileLeaveNoEntry) {
  Load(100);
  Create();
  AwaitReady();
  RestartAll(cluster_);
  const std::vector<std::string> tables = cluster_.store().Names("tables/");
  for (const std::string& name : tables) cluster_.store().Hide(name);
  const Timestamp moved = Load(100, 1);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(CutNow{})), "OK");
  cluster_.RunFor(20s);
  for (const std::string& name : tables) cluster_.store().Show(name);
  cluster_.MoveHorizonPast(moved + 25s);
  cluster_.Cycle(2);
  EXPECT_EQ(Entries(), 100);
}

TEST_F(Indexes, OpenBugStepOverEveryRowThatHasPassedThroughAValue) {
  Create();
  AwaitReady();
  TestNode& node = cluster_.AddNode({.storage = {.page_steps = 100}});
  Load(2'000);
  cluster_.Cycle();
  Load(2'000, 0, OpKind::kDel);
  cluster_.Cycle();
  const uint64_t before = cluster_.times_reached("index.page_served");
  EXPECT_THAT(node.Scan({}, Where("=", "3")), IsEmpty());
  const uint64_t pages = cluster_.times_reached("index.page_served") - before;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pages, 1), "pages");
}

TEST_F(Indexes, OpenBugHoldUpCheckpointsWhileAnOldRowIsLost) {
  Load(100);
  Create();
  AwaitReady();
  for (const TableInfo& table : tree().row_runs.at(0).tables) {
    cluster_.store().Remove(ObjectName(ObjectKind::kTable, table.id));
  }
  RestartAll(cluster_);
  const Timestamp moved = Load(100, 1);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(CutNow{})), "OK");
  cluster_.RunFor(1min);
  const Timestamp cut = cluster_.leader().view()->checkpoint->cut_ts();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(cut, moved), "moved");
}

TEST_F(Indexes, ALostValueStopsNoFlushAndFailsLookupsAsItFailsScans) {
  Create();
  AwaitReady();
  const Pause unread("index.ingest_lags");
  cluster_.follower().Put("s1", Owned("7", 100 * kKiB));
  for (const std::string& name : cluster_.store().Names()) {
    if (name.starts_with("blobs/")) cluster_.store().Remove(name);
  }
  RestartAll(cluster_);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(CutNow{})), "OK");
  cluster_.RunFor(6min);
  cluster_.Cycle();
  EXPECT_THAT(cluster_.leader().Scan({}, Where("=", "7")), ElementsAre("CORRUPT"));
  cluster_.Put("s1", Owned("7"));
  cluster_.Cycle();
  EXPECT_EQ(LookUp("7").size(), 1);
}

}  // namespace
}  // namespace varve::sim
