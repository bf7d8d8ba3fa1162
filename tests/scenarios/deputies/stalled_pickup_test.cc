// A pickup that has its manifest, but none of its tables, when the store stops.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

struct StalledPickup : testing::TestWithParam<std::tuple<Fate, uint64_t>> {};

TEST_P(StalledPickup, PrunesNothingUntilTheStoreIsBack) {
  const auto [fate, disk_bytes] = GetParam();
  TestCluster cluster(
      {.settings = {.retention = 1h, .checkpoint_interval = 1h, .deputies = 2},
       .node = {.copies = {.announced_bytes = 0}, .disk_bytes = disk_bytes, .trust_clock = false}});
  cluster.RunFor(2s);
  for (int i = 0; i < 100; ++i) cluster.Put(Shipment(i), "v");
  TestNode& follower = cluster.follower();
  SimStore::Trap tables(cluster.store(), {StoreOp::kGet, "tables/"}, fate);
  Pause pause("pickup.warming", follower.name());
  const CheckpointId id = cluster.Checkpoint();
  pause.WaitUntilReached();
  cluster.store().SetStalled(true);
  if (disk_bytes > 0) follower.Isolate();
  pause.Release();
  cluster.RunFor(15s);
  const Timestamp applied = follower.view()->applied_ts();
  for (int i = 0; i < 100; ++i) ASSERT_EQ(follower.Get(Shipment(i), applied), "v");

  cluster.Heal();
  cluster.store().SetStalled(false);
  tables.Release();
  cluster.WaitUntil([&] { return follower.view()->checkpoint->id() >= id; }, "the pickup", 10s);
}

INSTANTIATE_TEST_SUITE_P(, StalledPickup,
                         testing::Combine(testing::Values(Fate::kHold, Fate::kFail),
                                          testing::Values(0, kGiB)));

}  // namespace
}  // namespace varve::sim
