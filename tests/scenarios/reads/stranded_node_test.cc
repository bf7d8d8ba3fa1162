// A node whose checkpoint was collected while its pickup was slow (V6).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class StrandedNode : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.Put("old", "v");
    cluster_.Cycle();
    const std::string table = cluster_.store().Names("tables/").front();
    pickup_.emplace("pickup.loaded", node_.name());
    for (int i = 0; cluster_.store().Read(table); ++i) {
      ASSERT_LT(i, 100) << "compaction replaces the table";
      cluster_.Put("old/" + std::to_string(i), "v");
      cluster_.Put("a", "v");
      cluster_.Checkpoint();
      cluster_.RunFor(200ms);
    }
  }

  // The node then cannot load a newer checkpoint, until `manifests_` is reset.
  void HoldManifests() {
    manifests_.emplace(cluster_.store(), StoreFilter{StoreOp::kGet, "manifests/", node_.name()},
                       Fate::kHold);
  }

  TestCluster cluster_{{.node = {.tuning = {.retire_patience = 10ms}, .cache_bytes = 1}}};
  TestNode& node_ = cluster_.follower();
  std::optional<Pause> pickup_;
  std::optional<SimStore::Trap> manifests_;
};

TEST_F(StrandedNode, AnswersWithoutWaitingForItsPickup) {
  EXPECT_EQ(node_.Get("old"), "v");
  EXPECT_GT(cluster_.times_reached("read.object_missing"), 0);
}

TEST_F(StrandedNode, HoldsAReadForAsLongAsItHasTime) {
  HoldManifests();
  auto read = node_.GetAsync("old");
  cluster_.RunFor(3s);
  manifests_.reset();
  EXPECT_EQ(read.get(), "v");
  EXPECT_GT(cluster_.times_reached("read.object_missing"), 0);
}

TEST_F(StrandedNode, ThatLeadsJudgesAConditionalWriteWithoutWaitingForItsPickup) {
  ASSERT_TRUE(cluster_.leader().StepDown(node_.name()).ok());
  EXPECT_EQ(Outcome(node_.Submit(Write(OpKind::kInsert, "old", "again"))), "CONFLICT");
}

TEST(StrandedRead, KeepsWhatItHasFoundWhenItsTablesAreCollected) {
  TestCluster cluster{{.settings = {.retention = 1h, .checkpoint_interval = 1h},
                       .node = {.tuning = {.retire_patience = 10ms}, .cache_bytes = 1}}};
  TestNode& node = cluster.follower();
  std::vector<std::string> keys(4000);
  Commit rows;
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i] = std::to_string(i * 7919 % keys.size());
    rows.ops.push_back({OpKind::kPut, keys[i], Bytes(keys[i] + std::string(200, '.'))});
  }
  const Timestamp ts = cluster.leader().Submit(rows)->ts;
  cluster.Cycle();
  const std::string table = cluster.store().Names("tables/").front();

  // One get hangs near the end of the read, until there is no time to begin again.
  StoreConditions& conditions = cluster.store().conditions();
  conditions.least_latency = conditions.most_latency = 12ms;
  TestClient client = node.Connect();
  const auto get_all = [&](Session& session) { return session.Get(When::At(ts), keys); };
  const WorldTime began = cluster.world().now();
  ASSERT_TRUE(client.Call(get_all).get().ok());
  const auto took = std::chrono::ceil<Duration>(cluster.world().now() - began);
  ASSERT_GT(took, 1500ms);
  auto read = client.Call(get_all);
  const WorldTime resume_at = cluster.world().now() + 3s;
  cluster.RunFor(took * 9 / 10);
  SimStore::Trap hang(cluster.store(), {StoreOp::kGet, "tables/", node.name(), 1}, Fate::kHold);
  conditions.least_latency = conditions.most_latency = 1ms;
  while (cluster.store().Read(table)) {
    ASSERT_LT(cluster.world().now(), resume_at) << "compaction replaces the table";
    ASSERT_TRUE(cluster.leader().Submit(rows).ok());
    cluster.Checkpoint();
    cluster.RunFor(50ms);
  }
  cluster.RunFor(std::chrono::ceil<Duration>(resume_at - cluster.world().now()));
  conditions.least_latency = conditions.most_latency = 12ms;
  hang.Release();

  const Result<Entries>& found = read.get();
  EXPECT_GT(cluster.times_reached("read.object_missing"), 0);
  ASSERT_TRUE(found.ok()) << found.error().message;
  for (size_t i = 0; i < keys.size(); ++i) {
    ASSERT_EQ(found->entries[i].version, ts);
    ASSERT_EQ(found->entries[i].value.view(), rows.ops[i].value.view());
  }
}

// Its first read finds its table gone, and is tried again after the pickup.
class PipelineOnAStrandedNode : public StrandedNode {
 protected:
  void SetUp() override {
    StrandedNode::SetUp();
    HoldManifests();
  }

  void ChangeBothAndPickUp() {
    cluster_.WaitUntil([&] { return cluster_.times_reached("read.object_missing") > 0; }, "a miss");
    ASSERT_TRUE(cluster_.leader()
                    .Submit(Commit{{{OpKind::kPut, "old", Bytes(std::string("second"))},
                                    {OpKind::kPut, "a", Bytes(std::string("second"))}}})
                    .ok());
    cluster_.RunFor(500ms);
    manifests_.reset();
  }

  TestClient client_ = node_.Connect();
};

TEST_F(PipelineOnAStrandedNode, NeverReadsEarlierThanTheReadBefore) {
  auto old = client_.GetAsync("old");
  auto hot = client_.GetAsync("a");
  ChangeBothAndPickUp();
  EXPECT_THAT((std::array{old.get(), hot.get()}), testing::Each("second"));
}

TEST_F(PipelineOnAStrandedNode, BlamesTheSlowStoreThoughItFirstHadToCatchUp) {
  cluster_.Block(cluster_.leader(), node_);
  cluster_.RunFor(100ms);
  auto old = client_.Call([](Session& session) { return session.Get({}, {"old"}); });
  cluster_.RunFor(2s);
  cluster_.Heal();
  EXPECT_EQ(old.get().error().message, TimedOut().message);
}

TEST_F(PipelineOnAStrandedNode, KeepsItsTimestampOnceAWriteHasOvertakenIt) {
  SimStore::Trap tables(cluster_.store(), {StoreOp::kGet, "tables/", node_.name()}, Fate::kHold);
  std::ignore = client_.SubmitAsync(Write(OpKind::kPut, "a", "first"));
  auto old = client_.GetAsync("old");
  ASSERT_EQ(Outcome(client_.Submit(Write(OpKind::kPut, "old", "mine"))), "OK");
  // This one is made at once, and again when the one before it is.
  auto hot = client_.GetAsync("a");
  ASSERT_EQ(Outcome(client_.Submit(Write(OpKind::kPut, "a", "mine"))), "OK");
  tables.Release();
  ChangeBothAndPickUp();
  EXPECT_EQ(old.get(), "v");
  EXPECT_EQ(hot.get(), "first");
}

// It knows of no newer checkpoint, and cannot read the log that would tell it.
TEST(NodeLeftBehind, FindsTheNewestCheckpointForAPinnedRead) {
  for (const bool leads : {false, true}) {
    TestCluster cluster({.settings = kShortRetention, .node = {.cache_bytes = 1}});
    const Timestamp pinned = cluster.Put("k", "pinned");
    cluster.Pin(pinned);
    cluster.Cycle();
    const std::string table = cluster.store().Names("tables/").front();
    TestNode& node = leads ? cluster.leader() : cluster.follower();
    node.Isolate();
    const std::string unread = fmt::format("log/{:016x}", EpochOf(node) + (leads ? 1 : 0));
    const SimStore::Trap log(cluster.store(), {StoreOp::kGet, unread, node.name()}, Fate::kHold);
    node.Freeze();
    for (int i = 0; cluster.store().Read(table); ++i) {
      ASSERT_LT(i, 100) << "compaction replaces the table";
      cluster.Put("k", "newer");
      CollectWithoutStragglers(cluster);
    }
    auto read = node.GetAsync("k", pinned);
    node.Thaw();
    EXPECT_EQ(read.get(), "pinned");
  }
}

TEST(LostTable, IsCorruptAtOnce) {
  TestCluster cluster({.node = {.cache_bytes = 1}});
  cluster.Put("k", "v");
  cluster.Cycle();
  for (const std::string& name : cluster.store().Names("tables/")) cluster.store().Remove(name);
  const WorldTime began = cluster.world().now();
  for (TestNode& node : cluster.nodes()) {
    EXPECT_EQ(node.Get("k"), "CORRUPT");
    EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kInsert, "k", "v"))), "CORRUPT");
  }
  EXPECT_LT(cluster.world().now() - began, 1s);
}

}  // namespace
}  // namespace varve::sim
