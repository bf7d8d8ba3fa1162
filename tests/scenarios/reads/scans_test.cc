// Scans across pickups, in both directions, with the keys in each combination of layers.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

enum class Layer : uint8_t { kIngest, kCheckpoint, kBoth };

class Scan : public testing::TestWithParam<std::tuple<Layer, bool>> {
 protected:
  static constexpr int kKeys = 21;
  static constexpr int kMiddle = kKeys / 2;

  static bool reverse() { return std::get<bool>(GetParam()); }
  static int Ahead(int steps) { return kMiddle + (reverse() ? -steps : steps); }

  void SetUp() override {
    for (int i = 0; i < kKeys; ++i) keys_.push_back(Shipment(i));
  }

  void Load() {
    const Layer layer = std::get<Layer>(GetParam());
    for (const std::string& key : keys_) ts_ = cluster_.Put(key, "loaded");
    if (layer != Layer::kIngest) cluster_.Cycle();
    for (size_t i = 0; layer == Layer::kBoth && i < keys_.size(); i += 2) {
      ts_ = cluster_.Put(keys_[i], "sailed");
    }
  }

  // A cursor with pages of one row, whose last row is the middle key.
  Cursor Park(bool pinned = true) {
    Load();
    if (pinned) cluster_.Pin(ts_);
    Cursor cursor(ts_, {.reverse = reverse(), .limit = 1});
    for (int i = 0; i <= kMiddle; ++i) EXPECT_EQ(Outcome(cursor.Next(node_)), "OK");
    EXPECT_THAT(cursor.rows().back(), testing::StartsWith(Shipment(kMiddle)));
    return cursor;
  }

  // Outlasts the retention, so that only the pin keeps the history.
  void PassThreePickups() {
    cluster_.RunFor(2s);
    const uint64_t pickups = node_.node().checkpoints_adopted();
    cluster_.Cycle(3);
    EXPECT_GE(node_.node().checkpoints_adopted(), pickups + 3);
  }

  Rows Expected() const { return cluster_.Expected(ts_, {.reverse = reverse()}); }

  void ExpectExactEnd(Cursor& cursor, TestNode& node) {
    EXPECT_EQ(cursor.Finish(node), Expected());
    EXPECT_EQ(cursor.rows().size(), kKeys);
    cluster_.ExpectMatchesOracle();
  }

  TestCluster cluster_{{.settings = kShortRetention, .node = {.storage = {.block_bytes = 32}}}};
  TestNode& node_ = cluster_.follower();
  std::vector<std::string> keys_;
  Timestamp ts_;
};

TEST_P(Scan, GoesOnExactlyAfterItsKeyIsDeletedAndThreePickupsPass) {
  Cursor cursor = Park();
  cluster_.Delete(Shipment(kMiddle));
  PassThreePickups();
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, WithNoPinGivesACorrectPrefixAndThenTooOld) {
  Cursor cursor = Park(/*pinned=*/false);
  cluster_.MoveHorizonPast(cluster_.Delete(Shipment(kMiddle)));
  Rows expected = Expected();
  expected.resize(kMiddle + 1);
  expected.emplace_back("TOOOLD");
  EXPECT_EQ(cursor.Finish(node_), expected);
}

TEST_P(Scan, KeepsTheNextKeyAndPagesAheadThatWereDeleted) {
  Cursor cursor = Park();
  for (const int steps : {1, 4, 5, 6, 7}) cluster_.Delete(Shipment(Ahead(steps)));
  PassThreePickups();
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, GoesOnAfterEveryKeyIsDeleted) {
  Cursor cursor = Park();
  for (const std::string& key : keys_) cluster_.Delete(key);
  PassThreePickups();
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, DoesNotRepeatItsKeyWhenThatIsDeletedAndReinserted) {
  Cursor cursor = Park();
  cluster_.Delete(Shipment(kMiddle));
  cluster_.Cycle();
  cluster_.Put(Shipment(kMiddle), "reloaded");
  PassThreePickups();
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, IgnoresInsertsOnBothSidesWithACycleBetweenAllPages) {
  Load();
  cluster_.Pin(ts_);
  Cursor cursor(ts_, {.reverse = reverse(), .limit = 1});
  for (int page = 0; !cursor.done(); ++page) {
    ASSERT_EQ(Outcome(cursor.Next(node_)), "OK");
    const int at = kKeys - 1 - page;
    for (const int side : {-1, 0}) {
      cluster_.Put(Shipment((reverse() ? at : page) + side) + "+", "inserted");
    }
    cluster_.Cycle();
  }
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, LeavesNoGapWhenAStoreReadFails) {
  Cursor cursor = Park();
  cluster_.Cycle();
  node_.Restart();
  SimStore::Trap broken(cluster_.store(), {StoreOp::kGet, "tables/", node_.name()}, Fate::kFail);
  EXPECT_EQ(cursor.Finish(node_).back(), "UNAVAILABLE");
  EXPECT_FALSE(broken.caught().empty());
  broken.Release();
  ExpectExactEnd(cursor, node_);
}

TEST_P(Scan, GoesOnAtAnotherNodeWhenItsNodeDiesInMidPage) {
  Cursor cursor = Park();
  Pause pause("read.view_taken", node_.name());
  cluster_.world().After(100ms, [this] { node_.Kill(); });
  EXPECT_EQ(Outcome(cursor.Next(node_)), "UNKNOWN");
  EXPECT_EQ(pause.parked(), 1);
  cluster_.Cycle();
  ExpectExactEnd(cursor, cluster_.follower());
}

TEST_P(Scan, KeepsToEveryPairOfBoundsAndPrefix) {
  keys_ = {"a", "b", "b\xff", "b\xff\xff", "c", "d", "\xff", "\xff\xff"};
  Load();
  cluster_.Delete("c");
  const Timestamp ts = cluster_.Delete(keys_.back());  // The greatest key, in ingest only.
  cluster_.Pin(ts);
  std::vector<std::optional<Bound>> bounds = {std::nullopt};
  for (const char* key : {"a", "b\xff", "bb", "c", "\xff\xff"}) {
    bounds.insert(bounds.end(), {Bound{key, true}, Bound{key, false}});
  }
  for (const auto& lower : bounds) {
    for (const auto& upper : bounds) {
      for (const char* prefix : {"", "b\xff", "\xff", "c"}) {
        const RangeQuery query{{lower, upper, prefix}, reverse(), 2};
        ASSERT_EQ(node_.Scan(ts, query), cluster_.Expected(ts, query));
      }
    }
  }
}

std::string Describe(const testing::TestParamInfo<Scan::ParamType>& info) {
  constexpr std::array kLayers = {"Ingest", "Checkpoint", "Both"};
  return kLayers.at(static_cast<size_t>(std::get<Layer>(info.param))) +
         std::string(std::get<bool>(info.param) ? "Backwards" : "Forwards");
}

INSTANTIATE_TEST_SUITE_P(All, Scan,
                         testing::Combine(testing::Values(Layer::kIngest, Layer::kCheckpoint,
                                                          Layer::kBoth),
                                          testing::Bool()),
                         Describe);

TEST(SimulationFindings, ScanOfManySmallTablesAdvancesOnASlowStore) {
  TestCluster cluster(
      {.node = {.storage = {.block_bytes = 1, .table_bytes = 1}, .cache_bytes = 1}});
  Commit commit;
  for (int i = 0; i < 200; ++i) commit.ops.push_back({OpKind::kPut, fmt::format("k{:03}", i)});
  const Timestamp ts = cluster.leader().Submit(commit)->ts;
  cluster.Cycle();
  cluster.store().conditions() = {.least_latency = 50ms, .most_latency = 60ms};
  EXPECT_EQ(cluster.follower().Scan(ts), cluster.Expected(ts));
}

}  // namespace
}  // namespace varve::sim
