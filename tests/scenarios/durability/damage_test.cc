// Objects in the store that are damaged, missing or in the wrong place.
#include "log/record.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

enum class Harm : uint8_t { kRemoved, kFlipped, kTruncated, kEmptied, kReplacedByAnother };

const auto kHarms = testing::Values(Harm::kRemoved, Harm::kFlipped, Harm::kTruncated,
                                    Harm::kEmptied, Harm::kReplacedByAnother);

void Inflict(Harm harm, SimStore& store, const std::string& name, const Bytes& another) {
  const Bytes object = *store.Read(name);
  switch (harm) {
    case Harm::kRemoved:
      return store.Remove(name);
    case Harm::kFlipped:
      return store.FlipBit(name, object.size() / 2);
    case Harm::kTruncated:
      return store.Write(name, object.Slice(0, object.size() - 1));
    case Harm::kEmptied:
      return store.Write(name, {});
    case Harm::kReplacedByAnother:
      return store.Write(name, another);
  }
}

class BadManifest : public testing::TestWithParam<Harm> {};

TEST_P(BadManifest, LeavesTheOldViewServingUntilASoundOneComes) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  cluster.Put("k", "v1");
  cluster.Cycle();
  const CheckpointRef adopted = node.view()->checkpoint->manifest().ref;
  const Bytes older = *cluster.store().Read(ManifestName(adopted));
  cluster.Put("k", "v2");
  SimStore::Trap pickup(cluster.store(), {StoreOp::kGet, "manifests/", node.name()}, Fate::kHold);
  cluster.Checkpoint();
  WaitUntilCaught(cluster, pickup);
  Inflict(GetParam(), cluster.store(), pickup.caught().front(), older);
  pickup.Release();
  cluster.Put("later", "v");
  cluster.RunFor(2s);

  EXPECT_GE(cluster.times_reached("pickup.failed"), 1);
  EXPECT_EQ(node.view()->checkpoint->id(), adopted.id);
  cluster.ExpectMatchesOracle();
  cluster.Cycle();
  EXPECT_GT(node.view()->checkpoint->id(), adopted.id);
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, BadManifest, kHarms);

TEST(SlowPickup, OfAManifestThatIsNoLongerTheNewestNeverMovesANodeBack) {
  TestCluster cluster({.node = {.tuning = {.backlog_bytes = 1}}});
  TestNode& node = cluster.follower();
  const CheckpointId adopted = node.view()->checkpoint->id();
  Pause pause("pickup.loaded", node.name());
  cluster.Put("k", "v1");
  cluster.Checkpoint();
  pause.WaitUntilReached();
  cluster.ExpectMatchesOracle();
  ASSERT_EQ(node.view()->checkpoint->id(), adopted);
  node.Isolate();
  node.CutOffFromStore();
  cluster.Put("k", "v2");
  CollectWithoutStragglers(cluster);
  cluster.store().SetCutOff(node.name(), false);
  cluster.WaitUntil([&] { return cluster.times_reached("pickup.jumped") > 0; }, "a jump");
  cluster.Heal();
  const CheckpointId jumped_to = node.view()->checkpoint->id();

  pause.Release();
  EXPECT_FALSE(
      cluster.world().RunUntil([&] { return node.view()->checkpoint->id() < jumped_to; }, 1s));
  cluster.ExpectMatchesOracle();
}

TEST(FailedPickup, IsTriedAgainWhileTheOldViewServes) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  SimStore::Trap broken(cluster.store(), {StoreOp::kGet, "manifests/", node.name()}, Fate::kFail);
  cluster.Put("k", "v");
  const CheckpointId id = cluster.Checkpoint();
  cluster.RunFor(1s);
  ASSERT_GT(broken.caught().size(), 1);
  cluster.ExpectMatchesOracle();
  broken.Release();
  cluster.WaitUntil([&] { return node.view()->checkpoint->id() >= id; }, "the pickup");
  cluster.ExpectMatchesOracle();
}

TEST(MissingRecord, InTheMiddleIsCorruptAfterAFailoverNotAShorterHistory) {
  TestCluster cluster;
  TestNode& next = cluster.follower(0);
  cluster.follower(1).Kill();
  next.Kill();
  const SimStore::Trap record(cluster.store(), Creates("log/", cluster.leader(), 1), Fate::kNormal);
  for (int i = 0; i < 5; ++i) cluster.Put("k", std::to_string(i));
  cluster.leader().Kill();
  const std::string& name = record.caught().front();
  const Bytes object = *cluster.store().Read(name);
  cluster.store().Remove(name);
  next.Restart();
  cluster.RunFor(10s);

  EXPECT_EQ(next.Get("k"), "CORRUPT");
  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kPut, "k", "v"))), "CORRUPT");
  EXPECT_FALSE(cluster.store().Read(name));
  cluster.store().Write(name, object);
  EXPECT_EQ(cluster.leader().Get("k"), "4");
}

// Leaves a store with no node running, and with data in tables, in blobs and in the log.
void FillAndStop(TestCluster& cluster) {
  for (int round = 0; round < 3; ++round) {
    cluster.Put(Shipment(round), Large(static_cast<char>('a' + round)));
    cluster.Put("overwritten", std::to_string(round));
    round == 0 ? cluster.Put("deleted", "v") : cluster.Put(Shipment(10 + round), "small");
    if (round == 1) cluster.Delete("deleted");
    if (round < 2) cluster.Cycle();
  }
  // The loss of the log's very last record cannot be told from its never having been written.
  cluster.RunFor(600ms);
  cluster.leader().Kill();
}

// How many reads failed. The rest must be right.
int CountFailedReads(TestCluster& cluster, TestNode& node) {
  const Timestamp end = Timestamp::Max();
  int failed = 0;
  for (const std::string& key : {Shipment(0), Shipment(1), Shipment(2), Shipment(11), Shipment(12),
                                 std::string("overwritten"), std::string("deleted")}) {
    const Entry entry = cluster.oracle().Get(end, key);
    const std::string right = entry.present() ? std::string(entry.value.view()) : kAbsent;
    const std::string found = node.Get(key);
    EXPECT_THAT(found, AnyOf(right, "CORRUPT")) << key;
    failed += found == right ? 0 : 1;
  }
  for (const bool reverse : {false, true}) {
    const Rows right = cluster.Expected(end, {.reverse = reverse});
    Rows found = node.Scan({}, {.reverse = reverse, .limit = 1});
    if (found == right) continue;
    EXPECT_EQ(found.back(), "CORRUPT");
    found.pop_back();
    EXPECT_TRUE(std::ranges::mismatch(found, right).in1 == found.end());
    ++failed;
  }
  return failed;
}

// The first parameter is the kind of object.
class DamagedObject : public testing::TestWithParam<std::tuple<std::string, Harm>> {};

TEST_P(DamagedObject, GivesAnErrorOrTheRightAnswer) {
  const auto& [prefix, harm] = GetParam();
  int noticed = 0;
  for (size_t index = 0;; ++index) {
    TestCluster cluster({.nodes = 1});
    FillAndStop(cluster);
    const std::vector<std::string> names = cluster.store().Names(prefix);
    if (index == names.size()) break;
    SCOPED_TRACE(names[index]);
    ASSERT_GT(names.size(), 1);
    Inflict(harm, cluster.store(), names[index],
            *cluster.store().Read(names[(index + 1) % names.size()]));
    TestNode& node = cluster.nodes().front();
    node.Start();
    cluster.RunFor(10s);
    // A node that cannot load its checkpoint does not start.
    noticed += node.serving() ? CountFailedReads(cluster, node) : 1;
  }
  // Nothing is collected yet, so the log replays from any root, and none is missed.
  EXPECT_EQ(noticed > 0, prefix != "roots/" || harm != Harm::kRemoved);
}

INSTANTIATE_TEST_SUITE_P(
    All, DamagedObject,
    testing::Combine(testing::Values("tables/", "blobs/", "manifests/", "roots/", "log/"), kHarms));

TEST(SimulationFindings, DamagedRecordBeyondASealDoesNotGetTheGateOpened) {
  TestCluster cluster({.settings = {.checkpoint_interval = 200ms}});
  TestNode& deposed = cluster.leader();
  const Epoch epoch = deposed.view()->leadership->epoch;
  deposed.Freeze();
  cluster.store().Write(RecordName({epoch, {1000}}), Bytes::Copy("a damaged late create"));
  const Timestamp ts = cluster.Put("k", "new");
  cluster.RunFor(20s);
  EXPECT_TRUE(cluster.store().Read(ClaimName(cluster.cluster_id(), epoch.number + 1)));
  deposed.Thaw();
  cluster.RunFor(1s);
  EXPECT_FALSE(deposed.view()->leading);
  EXPECT_EQ(deposed.Get("k", ts), "new");
}

// Its failures have made the node pause between its tries, but this try has taken long enough.
TEST(SimulationFindings, GarbledRecordIsReadAgainAsSoonAsASlowTryEnds) {
  TestCluster cluster({.nodes = 2});
  TestNode& follower = cluster.follower();
  follower.Isolate();
  SimStore::Trap garbled(cluster.store(), {StoreOp::kGet, "log/", follower.name()}, Fate::kGarble);
  cluster.RunFor(2s);
  SimStore::Trap held(cluster.store(), {StoreOp::kGet, "roots/", follower.name()}, Fate::kHold);
  cluster.RunFor(1100ms);
  garbled.Release();
  ASSERT_EQ(follower.Get("k"), "CORRUPT");
  held.Release();
  cluster.RunFor(100ms);
  EXPECT_FALSE(follower.view()->damage);
}

}  // namespace
}  // namespace varve::sim
