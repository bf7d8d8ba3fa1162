// Merges, purges and drains share one budget.
#include <gtest/gtest.h>

#include "compaction/jobs.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

constexpr StorageTuning kSmall{.block_bytes = 256,
                               .table_bytes = 4 * kKiB,
                               .large_value_bytes = 1000,
                               .blob_bytes = 8 * kKiB,
                               .small_blobs = 8,
                               .step_bytes = 8 * kKiB};

Backlog BacklogAt(const TestNode& node) { return BacklogOf(*node.view()->checkpoint); }

TEST(OneBudget, LongDrainOfBlobsLeavesPurgesTheirTurns) {
  TestCluster cluster({.nodes = 1, .node = {.storage = kSmall}});
  TestNode& node = cluster.leader();
  cluster.Set("retention", 1s);
  const auto put_rows = [&] {
    Commit commit;
    for (int i = 0; i < 300; ++i) {
      const std::string value = fmt::to_string(cluster.world().random().Next());
      commit.ops.push_back(Write(OpKind::kPut, fmt::format("row/{:03}", i), value).ops.front());
    }
    ASSERT_EQ(Outcome(node.Submit(commit)), "OK");
  };
  put_rows();
  for (int i = 0; i < 600; ++i) node.Put(fmt::format("document/{:03}", i), std::string(1500, 'd'));
  cluster.store().conditions().bulk_delay = 200ms;
  cluster.RunFor(2s);
  cluster.Checkpoint();
  cluster.WaitUntil([&] { return BacklogAt(node)[Chore::kDrain] > 0; }, "a drain");

  put_rows();
  cluster.RunFor(3s);
  cluster.Checkpoint();
  ASSERT_GT(BacklogAt(node)[Chore::kPurge], 0);
  cluster.WaitUntil([&] { return BacklogAt(node)[Chore::kPurge] == 0; }, "the purges to end");
  EXPECT_GT(BacklogAt(node)[Chore::kDrain], 0);
  EXPECT_EQ(node.node().allowance().reason, "drains");

  cluster.WaitUntil([&] { return BacklogAt(node).empty(); }, "rest", 10min);
  cluster.ExpectMatchesOracle();
}

TEST(OneBudget, HasNoLimitOnlyWhileAClientWaitsForACheckpoint) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  const auto set_by = [&](std::string_view reason) {
    cluster.WaitUntil([&] { return node.node().allowance().reason == reason; }, reason);
  };
  node.Put("k", "v");
  set_by("flushes");
  SimStore::Trap slow_tables(cluster.store(), {StoreOp::kCreate, "tables/"}, Fate::kHold);
  ASSERT_EQ(Outcome(node.Submit(CutNow{})), "OK");
  set_by("checkpoint");
  slow_tables.Release();
  set_by("flushes");
}

}  // namespace
}  // namespace varve::sim
