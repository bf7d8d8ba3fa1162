// Tables that outgrow the nodes' disks, so that each range of keys has an owner.
#include <set>

#include "base/counter.h"
#include "cluster/leading/zone_relays.h"
#include "compaction/jobs.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

using testing::Each;
using testing::Not;

constexpr int kKeys = 1500;

std::string KeyOf(int number) { return fmt::format("key/{:05}", number); }

class OwnersTest : public testing::Test {
 protected:
  // With these, a disk holds about two fifths of the tables.
  static NodeOptions SmallNode(std::string zone = "") {
    return {.storage = {.block_bytes = 1 * kKiB, .table_bytes = 8 * kKiB},
            .cache_bytes = 1,
            .disk_bytes = 256 * kKiB,
            .disk_unit_bytes = 2 * kKiB,
            .zone = std::move(zone)};
  }

  explicit OwnersTest(NodeOptions node = SmallNode())
      : cluster_({.nodes = 6,
                  .settings = {.retention = 1s, .checkpoint_interval = 1h},
                  .node = std::move(node)}) {
    WriteAll();
  }

  void PutAll() {
    for (int first = 0; first < kKeys; first += 100) {
      Commit commit;
      for (int key = first; key < first + 100; ++key) {
        std::string& value = values_[KeyOf(key)] = "";
        while (value.size() < 300) value += static_cast<char>(cluster_.world().random().Below(256));
        commit.ops.push_back(Write(OpKind::kPut, KeyOf(key), value).ops.front());
      }
      ASSERT_TRUE(cluster_.leader().Submit(commit).ok());
    }
  }

  void WriteAll() {
    PutAll();
    cluster_.Cycle();
    cluster_.RunFor(15s);
  }

  static Cache& CacheOf(const TestNode& node) { return *node.view()->checkpoint->storage().cache; }

  static std::string OwnerOf(const std::string& key, const TestNode& asked) {
    const std::vector<OwnerList::Range> ranges = CacheOf(asked).ListOwners().ranges;
    const auto after = std::ranges::upper_bound(ranges, key, {}, &OwnerList::Range::first_key);
    return after == ranges.begin() ? "" : after[-1].owner;
  }

  // Gives how many pieces came from a peer or the store.
  uint64_t ReadAllAtOwners(const TestNode& asked) {
    const auto fetched = [] {
      return CounterValue("cache_peer_bytes") + CounterValue("cache_store_bytes");
    };
    const uint64_t before = fetched();
    for (int key = 0; key < kKeys; key += 7) {
      EXPECT_EQ(cluster_.node(OwnerOf(KeyOf(key), asked)).Get(KeyOf(key)), values_[KeyOf(key)]);
    }
    return fetched() - before;
  }

  void ExpectAllAt(TestNode& node) {
    for (int key = 0; key < kKeys; key += 37) EXPECT_EQ(node.Get(KeyOf(key)), values_[KeyOf(key)]);
  }

  static std::set<std::string> Owners(const TestNode& asked) {
    std::set<std::string> owners;
    for (const auto& range : CacheOf(asked).ListOwners().ranges) owners.insert(range.owner);
    return owners;
  }

  static uint64_t CounterValue(std::string_view name) {
    for (const Counter* counter : Counter::All()) {
      if (counter->name() == name) return counter->total();
    }
    throw std::invalid_argument("no such counter");
  }

  TestCluster cluster_;
  std::map<std::string, std::string> values_;
};

TEST_F(OwnersTest, AnOwnerHasItsKeysAndAnyNodeServesThem) {
  EXPECT_THAT(Owners(cluster_.follower()),
              testing::AllOf(testing::SizeIs(5), Not(testing::Contains(cluster_.leader().name()))));
  EXPECT_EQ(ReadAllAtOwners(cluster_.follower()), 0);
  for (TestNode& node : cluster_.nodes()) ExpectAllAt(node);
}

TEST_F(OwnersTest, NewTablesAreCopiedOnceForAllNodes) {
  const auto written = [] {
    return CounterValue("flush_written_bytes") + CounterValue("compaction_written_bytes");
  };
  const uint64_t written_before = written();
  const uint64_t copied_before = CounterValue("cache_copied_bytes");
  WriteAll();
  const uint64_t copied = CounterValue("cache_copied_bytes") - copied_before;
  EXPECT_GT(copied, 0);
  // The leader, which owns nothing, reads indexes and so copies its share of those.
  EXPECT_LT(copied, (written() - written_before) * 3 / 2);
}

class StrayReads : public OwnersTest {
 protected:
  // A unit is a whole table, and a block is one row.
  static NodeOptions WithLargeUnits() {
    NodeOptions node = SmallNode();
    node.storage.block_bytes = 400;
    node.disk_unit_bytes = 16 * kKiB;
    node.cache_bytes = 1 * kMiB;
    return node;
  }

  StrayReads() : OwnersTest(WithLargeUnits()) {}

  uint64_t CopiedForReadingEvery(int stride) {
    const uint64_t before = CounterValue("cache_copied_bytes");
    for (int key = 0; key < kKeys; key += stride) {
      EXPECT_EQ(cluster_.follower().Get(KeyOf(key)), values_[KeyOf(key)]);
    }
    cluster_.RunFor(5s);
    return CounterValue("cache_copied_bytes") - before;
  }
};

TEST_F(StrayReads, FillSpareRoomOnlyAsTheyAddUp) {
  const uint64_t for_few = CopiedForReadingEvery(15);
  EXPECT_LT(for_few, CopiedForReadingEvery(1));
}

TEST_F(OwnersTest, AFrozenOwnerCostsOnlyTimeAndItsRangesMoveOn) {
  TestNode& owner = cluster_.follower(1);
  owner.Freeze();
  ExpectAllAt(cluster_.follower());
  cluster_.RunFor(30s);
  EXPECT_THAT(Owners(cluster_.follower()),
              Not(testing::Contains(testing::AnyOf(owner.name(), ""))));
  EXPECT_EQ(ReadAllAtOwners(cluster_.follower()), 0);

  owner.Thaw();
  cluster_.CatchUp();
  ExpectAllAt(owner);
  cluster_.RunFor(30s);
  EXPECT_THAT(Owners(cluster_.follower()), testing::Contains(owner.name()));
  EXPECT_EQ(ReadAllAtOwners(cluster_.follower()), 0);
}

TEST_F(OwnersTest, ANewLeaderKeepsTheRangesAndGivesUpItsOwn) {
  const std::vector<OwnedRange> ranges = cluster_.leader().view()->checkpoint->manifest().ranges;
  TestNode& heir = cluster_.follower();
  cluster_.Promote(heir);
  cluster_.Cycle();
  cluster_.RunFor(15s);
  EXPECT_EQ(heir.view()->checkpoint->manifest().ranges, ranges);
  EXPECT_THAT(Owners(cluster_.follower()), Not(testing::Contains(heir.name())));
  EXPECT_EQ(ReadAllAtOwners(cluster_.follower()), 0);
}

TEST_F(OwnersTest, EachZoneHasOwnersOfItsOwn) {
  std::set<std::string> far;
  while (far.size() < 4) far.insert(cluster_.AddNode(SmallNode("far")).name());
  cluster_.RunFor(15s);
  EXPECT_EQ(Owners(cluster_.node(*far.begin())), far);
  EXPECT_THAT(Owners(cluster_.follower()), Each(Not(testing::AnyOfArray(far))));
  EXPECT_EQ(ReadAllAtOwners(cluster_.node(*far.begin())), 0);
}

TEST_F(OwnersTest, RangesEndOnceEveryDiskHoldsAll) {
  for (TestNode& node : cluster_.nodes()) {
    node.options().disk_bytes = 16 * kMiB;
    node.Restart();
    cluster_.CatchUp();
  }
  cluster_.RunFor(2s);
  cluster_.Cycle();
  EXPECT_THAT(Owners(cluster_.follower()), testing::IsEmpty());
}

// Rewrites every key, so that a purge of all the ranges is due at the next checkpoint but one.
class OwnersMerge : public OwnersTest {
 protected:
  OwnersMerge() { WriteAll(); }

  void BeginPurge() {
    PutAll();
    cluster_.RunFor(2s);
    cluster_.Checkpoint();
  }

  void ExpectPurgedAndWhole() {
    cluster_.WaitUntil([this] { return !NeedsCompaction(*cluster_.leader().view()->checkpoint); },
                       "the purge", 30s);
    cluster_.Cycle();
    const Tree tree = cluster_.leader().view()->checkpoint->manifest().tree;
    EXPECT_EQ(tree.row_runs.size(), 1);
    // It has no cache, so the store must have every table.
    TestNode& fresh = cluster_.AddNode();
    EXPECT_EQ(fresh.Scan().size(), kKeys);
    ExpectAllAt(fresh);
  }

  uint64_t passed_over() { return cluster_.times_reached("compaction.owner_passed_over"); }
};

TEST_F(OwnersMerge, OwnersWriteTheirRangesAndKeepWhatTheyWrote) {
  const uint64_t before = cluster_.times_reached("compaction.owner_wrote_part");
  BeginPurge();
  ExpectPurgedAndWhole();
  EXPECT_GT(cluster_.times_reached("compaction.owner_wrote_part"), before + 20);
  EXPECT_EQ(passed_over(), 0);
}

TEST_F(OwnersMerge, TheLeaderWritesThePartsOfAnOwnerThatDies) {
  Pause pause("owner.written");
  BeginPurge();
  cluster_.node(pause.WaitUntilReached()).Kill();
  ExpectPurgedAndWhole();
  EXPECT_EQ(passed_over(), 1);
}

TEST_F(OwnersMerge, AnOwnerThatAnswersButNeverEndsIsGivenUp) {
  Pause pause("owner.ordered");
  BeginPurge();
  pause.WaitUntilReached();
  ExpectPurgedAndWhole();
  EXPECT_EQ(passed_over(), 1);
}

TEST_F(OwnersMerge, AFrozenOwnerCannotSpoilWhatTheLeaderWroteInItsPlace) {
  Pause pause("owner.ordered");
  BeginPurge();
  TestNode& owner = cluster_.node(pause.WaitUntilReached());
  pause.Release();
  owner.Freeze();
  cluster_.RunFor(10s);
  EXPECT_EQ(passed_over(), 1);
  owner.Thaw();
  ExpectPurgedAndWhole();
}

TEST_F(OwnersMerge, TablesThatAnOwnerWroteToAnotherStoreAreNotCommitted) {
  Pause pause("owner.written", "", /*limit=*/1000);
  BeginPurge();
  pause.WaitUntilReached();
  cluster_.RunFor(500ms);
  std::set<std::string> used;
  const Tree tree = cluster_.leader().view()->checkpoint->manifest().tree;
  for (const varve::Run& run : tree.row_runs) {
    for (const TableInfo& table : run.tables) used.insert(ObjectName(ObjectKind::kTable, table.id));
  }
  for (const std::string& name : cluster_.store().Names("tables/")) {
    if (!used.contains(name)) cluster_.store().Remove(name);
  }
  pause.Release();
  ExpectPurgedAndWhole();
  EXPECT_GE(passed_over(), 1);
}

TEST(ZoneRelays, AnotherZoneGetsOneRelayOfItsOwn) {
  ZoneRelays relays("a", {});
  for (const std::string node : {"a1", "b1", "a2", "b2", "c1", "b3", "c2"}) {
    relays.Add(node, node.substr(0, 1));
  }
  std::vector<std::string> moves;
  for (const RelayTree::Move& move : relays.Mend(8, {})) moves.push_back(move.node + move.relay);
  EXPECT_THAT(moves, testing::ElementsAre("b2b1", "b3b1", "c2c1"));
  relays.Remove("b1");
  EXPECT_THAT(relays.Mend(8, {}), testing::ElementsAre(testing::FieldsAre("b3", "b2")));
}

}  // namespace
}  // namespace varve::sim
