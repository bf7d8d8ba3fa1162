// Known gaps in the defences against a failing store.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(OverwrittenRecord, OpenBugLastRecordOfADeadLeaderIsLostUnderAFence) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const std::string old_log = fmt::format("log/{:016x}-", EpochOf(old));
  cluster.Put("before", "v");
  SimStore::Trap record(cluster.store(), Creates(old_log, old, 1), Fate::kHold);
  SimStore::Trap fence(cluster.store(), Creates(old_log, next), Fate::kHold);
  auto write = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
  WaitUntilCaught(cluster, fence);
  const SimStore::Trap later_records(cluster.store(), Creates(old_log, old), Fate::kFail);
  next.Freeze();
  next.Isolate();
  record.Release();
  ASSERT_EQ(Outcome(write.get()), "OK");
  old.Kill();

  // To a create, a store that cannot read the record is the same as one that has none.
  cluster.store().Remove(fence.caught().front());
  fence.Release();
  next.Thaw();
  cluster.RunFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(next.Get("lock"), kAbsent), "kAbsent");
}

}  // namespace
}  // namespace varve::sim
