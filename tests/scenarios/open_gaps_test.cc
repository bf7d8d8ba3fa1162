// Known gaps in the defences against a failing store.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(OverwrittenFence, OpenBugBeforeItsWinnersFirstRecordLetsTwoNodesAcknowledge) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const std::string old_log = fmt::format("log/{:016x}-", EpochOf(old));
  const std::string next_log = fmt::format("log/{:016x}-", EpochOf(old) + 1);
  cluster.Put("before", "v");
  SimStore::Trap old_records(cluster.store(), Creates(old_log, old), Fate::kHold);
  SimStore::Trap next_records(cluster.store(), Creates(next_log, next), Fate::kHold);
  auto first = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
  cluster.WaitUntil([&] { return !next_records.caught().empty(); }, "a fence");

  // To a create, a store that cannot read the fence is the same as one that has none.
  cluster.store().Remove(cluster.store().Names(old_log).back());
  old_records.Release();
  const bool old_has_lock = first.get().ok();
  next_records.Release();
  cluster.WaitUntil([&] { return next.view()->leading; }, "a failover");
  const bool next_has_lock = next.Submit(Write(OpKind::kInsert, "lock", "new")).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(old_has_lock && next_has_lock), "has_lock");
}

}  // namespace
}  // namespace varve::sim
