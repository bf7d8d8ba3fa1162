// A candidate copies a dead leader's last records (L12), though its link to the store is narrow.
#include <gtest/gtest-spi.h>

#include "sim/world/random.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The leader dies behind a record of 900 KB, which the other node may have read by then.
bool FailsOverBehindALargeRecord(uint64_t bytes_per_second, const std::function<char()>& next_byte,
                                 bool has_read = true) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  Commit commit;
  for (int i = 0; i < 900; ++i) {
    std::string value(1000, '\0');
    std::ranges::generate(value, next_byte);
    commit.ops.push_back(Write(OpKind::kPut, std::to_string(i), value).ops.front());
  }
  const SimStore::Trap unanswered(cluster.store(), Creates("log/", old), Fate::kHoldReply);
  if (!has_read) next.Freeze();
  const auto write = old.SubmitAsync(commit);
  cluster.RunFor(100ms);
  old.Kill();
  cluster.RunFor(500ms);
  cluster.store().conditions().bytes_per_second = bytes_per_second;
  if (!has_read) next.Thaw();
  cluster.RunFor(1min);
  return next.view()->leading && next.Get("899").size() == 1000;
}

TEST(LargeTwin, IsCompressedAsItsRecordIs) {
  EXPECT_TRUE(FailsOverBehindALargeRecord(60'000, [] { return 'v'; }));
}

TEST(LargeTwin, IsGivenTimeIfItDoesNotCompress) {
  Random random(1);
  const bool led = FailsOverBehindALargeRecord(
      120'000, [&] { return static_cast<char>(random.Between(0, 255)); });
  EXPECT_TRUE(led);
}

TEST(LargeTwin, OpenBugIsNeverBegunIfOneRecordTakesTenSecondsToRead) {
  Random random(1);
  const auto noise = [&] { return static_cast<char>(random.Between(0, 255)); };
  EXPECT_TRUE(FailsOverBehindALargeRecord(120'000, noise, /*has_read=*/false));
  const bool led = FailsOverBehindALargeRecord(80'000, noise, /*has_read=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(led), "led");
}

}  // namespace
}  // namespace varve::sim
