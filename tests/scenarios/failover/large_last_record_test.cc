// A candidate takes on a dead leader's last records, though its link to the store is narrow
// or the store is full.
#include "sim/world/random.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

Commit ManyRows(int rows, const std::function<char()>& next_byte) {
  Commit commit;
  for (int i = 0; i < rows; ++i) {
    std::string value(1000, '\0');
    std::ranges::generate(value, next_byte);
    commit.ops.push_back(Write(OpKind::kPut, std::to_string(i), value).ops.front());
  }
  return commit;
}

// The leader dies behind a record of 900 KB, which the other node may have read by then.
bool FailsOverBehindALargeRecord(uint64_t bytes_per_second, const std::function<char()>& next_byte,
                                 bool has_read = true) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const Commit commit = ManyRows(900, next_byte);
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

TEST(LargeLastRecord, ThatCompressesCrossesANarrowLink) {
  EXPECT_TRUE(FailsOverBehindALargeRecord(60'000, [] { return 'v'; }));
}

TEST(LargeLastRecord, IsGivenTimeIfItDoesNotCompress) {
  Random random(1);
  const bool led = FailsOverBehindALargeRecord(
      120'000, [&] { return static_cast<char>(random.Between(0, 255)); });
  EXPECT_TRUE(led);
}

TEST(LargeLastRecord, IsReadThoughThatTakesOverTenSeconds) {
  Random random(1);
  const auto noise = [&] { return static_cast<char>(random.Between(0, 255)); };
  EXPECT_TRUE(FailsOverBehindALargeRecord(120'000, noise, /*has_read=*/false));
  EXPECT_TRUE(FailsOverBehindALargeRecord(80'000, noise, /*has_read=*/false));
}

// The leader dies behind 3.8 MB that do not compress, and others take all the store's free room.
class LargeLastRecordInAFullStore : public testing::Test {
 protected:
  LargeLastRecordInAFullStore() {
    TestNode& old = cluster.leader();
    Random random(1);
    const Commit commit = ManyRows(3800, [&] { return static_cast<char>(random.Between(0, 255)); });
    cluster.RunFor(10s);
    const SimStore::Trap unanswered(store, Creates("log/", old), Fate::kHoldReply);
    const auto write = old.SubmitAsync(commit);
    cluster.RunFor(100ms);
    old.Kill();
    store.SetCapacity(store.UsedBytes());
  }

  TestCluster cluster{{.nodes = 2}};
  SimStore& store = cluster.store();
  TestNode& next = cluster.follower();
};

TEST_F(LargeLastRecordInAFullStore, IsTakenOnWithRoomFromTheReserve) {
  cluster.RunFor(5s);
  EXPECT_TRUE(next.view()->leading);
  EXPECT_EQ(next.Get("899").size(), 1000);
}

TEST_F(LargeLastRecordInAFullStore, IsTakenOnThoughTheReserveIsGoneToo) {
  for (const std::string& name : store.Names("reserve/")) store.Remove(name);
  store.SetCapacity(store.UsedBytes() + 100 * kKiB);
  cluster.RunFor(5s);
  EXPECT_TRUE(next.view()->leading);
  EXPECT_EQ(next.Get("899").size(), 1000);
  store.SetCapacity(UINT64_MAX);
  EXPECT_EQ(cluster.leader().Get("899").size(), 1000);
}

}  // namespace
}  // namespace varve::sim
