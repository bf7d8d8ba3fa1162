// Nodes that fall behind, a store that stops, and power cuts.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

// The parameter says whether the follower is paused, or else cut off from peers and store.
class LeftBehind : public testing::TestWithParam<bool> {};

TEST_P(LeftBehind, FollowerClaimsNoFreshnessAndRecoversUnaided) {
  // The leader keeps no records to send again.
  TestCluster cluster({.settings = kShortRetention, .node = {.tuning = {.backlog_bytes = 1}}});
  TestNode& behind = cluster.follower();
  cluster.Put("k", "old");
  cluster.Cycle();
  const std::string manifest = ManifestName(behind.view()->checkpoint->manifest().ref);
  const std::string table = cluster.store().Names("tables/").front();
  if (GetParam()) behind.Freeze();
  if (!GetParam()) behind.Isolate();
  behind.CutOffFromStore();
  cluster.MoveHorizonPast(cluster.Put("k", "new"));
  CollectWithoutStragglers(cluster);
  ASSERT_FALSE(cluster.store().Read(manifest) || cluster.store().Read(table));

  // Pushes that sat in its socket prove nothing.
  behind.Thaw();
  for (const When when : {When::Recent(), When::Latest()}) {
    EXPECT_EQ(behind.Get("k", when), "LAGGING");
  }
  cluster.Heal();
  cluster.CatchUp();
  EXPECT_GT(cluster.times_reached("pickup.jumped"), 0);
  cluster.ExpectMatchesOracle(When::Recent());
}

INSTANTIATE_TEST_SUITE_P(All, LeftBehind, testing::Bool());

TEST(DelayedReply, MakesAFollowerNoFresherThanWhenItAsked) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& node = cluster.follower();
  node.CutOffFromStore();
  cluster.Block(leader, node);
  cluster.RunFor(500ms);
  cluster.Block(node, leader);
  cluster.RunFor(900ms);
  const Instant released_at = node.process().Now();
  const Instant fresh_at = node.view()->freshness.fresh_at;
  cluster.network().Heal();
  cluster.Block(node, leader);
  cluster.WaitUntil([&] { return node.view()->freshness.fresh_at > fresh_at; }, "a reply", 90ms);
  EXPECT_LT(node.view()->freshness.fresh_at, released_at - 800ms);
}

TEST(StalledRecentRead, DoesNotAnswerFromItsOldViewOnceTheNodeHasCaughtUp) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  cluster.Put("k", "old");
  cluster.CatchUp();
  node.Isolate();
  node.CutOffFromStore();
  cluster.Put("k", "new");
  cluster.RunFor(kMaxLag + 1s);
  Pause pause("read.view_taken");
  auto read = node.GetAsync("k", When::Recent());
  pause.WaitUntilReached();
  cluster.Heal();
  cluster.CatchUp();
  pause.Release();
  EXPECT_EQ(read.get(), "new");
}

// Writers on every node, each with many writes in flight.
class Load {
 public:
  explicit Load(TestCluster& cluster) : cluster_(cluster) {}

  void RunFor(Duration duration) {
    for (; duration > 0s; duration -= 50ms, cluster_.RunFor(50ms)) {
      for (TestNode& node : cluster_.nodes()) {
        TestClient client = node.Connect();
        for (int i = 0; i < 5; ++i) {
          const std::string key = Shipment(static_cast<int>(writes_.size()));
          const std::string value = Large('v', i == 0 ? 5 * kKiB : 500);
          writes_.push_back({key, value, client.SubmitAsync(Write(OpKind::kPut, key, value))});
        }
        most_ingest_bytes_ = std::max(most_ingest_bytes_, node.view()->ingest_bytes());
      }
    }
  }

  // Checks that each answer tells the truth, and counts the answers by their first word.
  std::map<std::string, int> Settle() {
    std::map<std::string, int> outcomes;
    for (auto& [key, value, answer] : writes_) {
      const std::string outcome = Outcome(answer.get());
      ++outcomes[outcome];
      const std::string found = cluster_.leader().Get(key);
      EXPECT_THAT(found, AnyOf(value, kAbsent));
      if (outcome != "UNKNOWN") EXPECT_EQ(found == value, outcome == "OK") << key << outcome;
    }
    return outcomes;
  }

  size_t most_ingest_bytes() const { return most_ingest_bytes_; }

 private:
  struct Sent {
    std::string key;
    std::string value;
    Pending<Result<Receipt>> answer;
  };

  TestCluster& cluster_;
  std::vector<Sent> writes_;
  size_t most_ingest_bytes_ = 0;
};

enum class Outage : uint8_t { kStopped, kFull, kNoRoomForTables };

class StoreOutage : public testing::TestWithParam<Outage> {};

TEST_P(StoreOutage, UnderLoadKeepsMemoryBoundedRefusesClearlyAndEndsWithNoRestart) {
  constexpr Tuning kTight{
      .generation_bytes = 256 * kKiB, .ingest_bytes = 1 * kMiB, .queue_bytes = 64 * kKiB};
  TestCluster cluster({.node = {.tuning = kTight}});
  Load load(cluster);
  load.RunFor(1s);
  cluster.store().SetStalled(GetParam() == Outage::kStopped);
  cluster.store().conditions().full = GetParam() == Outage::kFull;
  SimStore::Trap no_tables(cluster.store(), {StoreOp::kCreate, "tables/"}, Fate::kFail);
  load.RunFor(20s);
  no_tables.Release();
  cluster.store().SetStalled(false);
  cluster.store().conditions().full = false;
  cluster.RunFor(15s);

  for (TestNode& node : cluster.nodes()) node.Put("after", node.name());
  EXPECT_LT(load.most_ingest_bytes(), 2 * kTight.ingest_bytes);
  if (GetParam() == Outage::kNoRoomForTables)
    EXPECT_GT(cluster.times_reached("sequencer.ingest_full"), 0);
  const std::map<std::string, int> outcomes = load.Settle();
  EXPECT_THAT(
      outcomes,
      testing::Each(testing::Key(AnyOf("OK", "OVERLOADED", "NOLEADER", "UNAVAILABLE", "UNKNOWN"))));
  EXPECT_GT(outcomes.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(All, StoreOutage,
                         testing::Values(Outage::kStopped, Outage::kFull,
                                         Outage::kNoRoomForTables));

TEST(PowerCut, UnderLoadKeepsEveryAcknowledgedWrite) {
  TestCluster cluster({.settings = kConstantCycles});
  cluster.store().conditions() = {.least_latency = 30ms, .most_latency = 80ms};
  Load load(cluster);
  for (int cut = 0; cut < 8; ++cut) {
    load.RunFor(500ms);
    cluster.CutPower();
    RestartAll(cluster);
  }
  const std::map<std::string, int> outcomes = load.Settle();
  EXPECT_TRUE(outcomes.contains("OK") && outcomes.contains("UNKNOWN"));
}

// The parameter is the kind of object that its writer never syncs.
class UnsyncedObject : public testing::TestWithParam<std::string> {};

TEST_P(UnsyncedObject, SurvivesAPowerCutOnceAnotherNodeHasActedOnIt) {
  TestCluster cluster({.nodes = 4});
  cluster.Put("k", "v");
  cluster.RunFor(3s);
  std::string prefix = GetParam();
  TestNode& leader = cluster.leader();
  TestNode& writer = prefix == "roots/" ? leader : cluster.follower();
  std::vector<TestNode*> rivals;
  if (prefix != "roots/") {
    prefix = (prefix == "claim" ? ClaimName : StartName)(cluster.cluster_id(), EpochOf(leader) + 1);
    rivals = {&cluster.follower(1), &cluster.follower(2)};
    for (TestNode* rival : rivals) rival->Freeze();
    leader.Kill();
  }
  SimStore::Trap unsynced(cluster.store(), {StoreOp::kCreate, prefix, "", 1}, Fate::kHoldSync);
  if (GetParam() == "roots/") cluster.Checkpoint();
  WaitUntilCaught(cluster, unsynced);
  cluster.RunFor(10ms);
  const std::string& name = unsynced.caught().front();
  const Bytes object = *cluster.store().Read(name);
  writer.Kill();
  for (TestNode* rival : rivals) rival->Thaw();

  cluster.Put("k", "acknowledged by a successor");
  cluster.Cycle();
  cluster.CutPower();
  EXPECT_EQ(cluster.store().Read(name), object);
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, UnsyncedObject, testing::Values("roots/", "claim", "start"));

}  // namespace
}  // namespace varve::sim
