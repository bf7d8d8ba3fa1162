// Space comes back, whatever stands in its way.
#include "store/filler.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The parameter is the kind of object that cannot be deleted.
class FailingDeletes : public testing::TestWithParam<std::string> {};

TEST_P(FailingDeletes, StopNoOtherCollectionAndAreTriedAgain) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 1s}});
  SimStore& store = cluster.store();
  cluster.Put("k", "v");
  cluster.Cycle();
  const std::string stuck = store.Names(GetParam()).back();
  SimStore::Trap deletes(store, {StoreOp::kDelete, GetParam()}, Fate::kFail);
  for (int i = 0; i < 60; ++i) {
    cluster.Put("k", std::to_string(i));
    cluster.RunFor(1s);
  }
  ASSERT_TRUE(store.Read(stuck));
  for (const std::string kind : {"tables/", "manifests/", "log/"}) {
    if (kind != GetParam()) EXPECT_LT(store.Names(kind).size(), 30) << kind;
  }
  deletes.Release();
  WaitUntilCollected(cluster, stuck);
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, FailingDeletes, testing::Values("tables/", "manifests/", "log/"));

TEST(LongPurge, ThatStoresNothingKeepsItsLeader) {
  TestCluster cluster({.nodes = 2, .node = {.storage = {.table_bytes = kKiB}, .cache_bytes = 1}});
  const auto write_all = [&](OpKind kind, const std::string& value) {
    Commit commit;
    for (int i = 0; i < 2000; ++i) commit.ops.push_back({kind, Shipment(i), Bytes(value)});
    ASSERT_EQ(Outcome(cluster.leader().Submit(std::move(commit))), "OK");
    cluster.Cycle();
  };
  write_all(OpKind::kPut, Large('v', 1000));
  write_all(OpKind::kDel, "");
  const size_t tables = cluster.store().Names("tables/").size();
  cluster.store().conditions().least_latency = 50ms;
  cluster.store().conditions().most_latency = 50ms;
  cluster.Set("retention", 1s);
  cluster.Set("checkpoint-interval", 500ms);

  const WorldTime began = cluster.world().now();
  while (cluster.store().Names("tables/").size() > tables / 4) {
    cluster.Put("trickle", "v");
    cluster.RunFor(200ms);
    ASSERT_EQ(EpochOf(cluster.leader()), 1);
    ASSERT_LT(cluster.world().now() - began, 20min);
  }
  EXPECT_GT(cluster.world().now() - began, 40s) << "the purge must outlast the patience";
}

TEST(LargeBlob, IsRepackedOnceAStoreThatWasFullHasRoom) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 1s}});
  SimStore& store = cluster.store();
  Commit commit;
  // A node's first blob takes no further value once it has 4 MiB.
  for (int i = 0; i < 5; ++i) {
    commit.ops.push_back({.key = Shipment(i), .value = Bytes(Large('v', kMiB - kKiB))});
  }
  ASSERT_EQ(Outcome(cluster.leader().Submit(std::move(commit))), "OK");
  ASSERT_EQ(store.Names("blobs/").size(), 1);
  cluster.RunFor(5s);
  const auto full = [&] { return cluster.leader().view()->state->store_full; };
  store.SetCapacity(store.UsedBytes() - kMiB);
  cluster.WaitUntil(full, "a full store");
  store.SetCapacity(UINT64_MAX);
  cluster.WaitUntil(std::not_fn(full), "room");

  for (int i = 0; i < 3; ++i) cluster.Delete(Shipment(i));
  cluster.WaitUntil([&] { return store.TotalBytes("blobs/") < 3 * kMiB; }, "repacking", 30s);
  EXPECT_EQ(EpochOf(cluster.leader()), 1);
  cluster.ExpectMatchesOracle();
}

// As when another program has taken the reserve's room.
TEST(StoreWithNoRoomAndNoReserve, GetsALeaderFromTheGarbageThatTheLastOneLeft) {
  TestCluster cluster;
  SimStore& store = cluster.store();
  const SimStore::Trap deletes(store, {StoreOp::kDelete, "log/", cluster.leader().name()},
                               Fate::kFail);
  for (int i = 0; i < 2000; ++i) cluster.Put("k", std::to_string(i));
  cluster.Cycle(3);
  cluster.leader().Kill();
  for (const std::string& name : store.Names("reserve/")) store.Remove(name);
  store.SetCapacity(store.UsedBytes());
  EXPECT_EQ(cluster.leader().Get("k"), "1999");
}

// The only garbage is a log of this many records, which lies before the newest checkpoint.
void ExpectALeaderFromTheLog(TestCluster& cluster, int records) {
  SimStore& store = cluster.store();
  // A reader's hold on an old checkpoint keeps the floor low.
  const ViewPtr slow_reader = cluster.follower().view();
  for (int i = 1; i <= records; ++i) cluster.Put("k", std::to_string(i));
  cluster.Cycle();
  cluster.leader().Kill();
  size_t crumbs = 0;
  for (const std::string& name : store.Names("reserve/")) {
    if (store.Read(name)->size() > 1 || ++crumbs > kLastCrumbs) store.Remove(name);
  }
  ASSERT_GT(store.Names("log/").size(), records);
  store.SetCapacity(store.UsedBytes());
  EXPECT_EQ(cluster.leader().Get("k"), std::to_string(records));
  cluster.RunFor(20s);
  EXPECT_EQ(EpochOf(cluster.leader()), 2);
}

// The reserve wants back about all that this log frees, so the store may stay full.
TEST(StoreWithNoRoomAndNoReserve, GetsALeaderFromAShortLogBeforeTheNewestCheckpoint) {
  TestCluster cluster;
  ExpectALeaderFromTheLog(cluster, 2000);
}

TEST(StoreWithNoRoomAndNoReserve, GetsALeaderAndRoomFromALongLogBeforeTheNewestCheckpoint) {
  TestCluster cluster;
  ExpectALeaderFromTheLog(cluster, 4000);
  cluster.Put("k", "room");
}

}  // namespace
}  // namespace varve::sim
