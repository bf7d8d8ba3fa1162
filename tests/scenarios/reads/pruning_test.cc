// Pins, and the pruning of ingest under readers.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(Pruning, TwoThousandReadersNeverSeeACounterFall) {
  constexpr int kReaders = 2000;
  constexpr int kCounters = 5;
  TestCluster cluster({.settings = {.retention = 10s, .checkpoint_interval = 100ms}});
  std::vector<TestClient> readers;
  readers.reserve(kReaders);
  for (int i = 0; i < kReaders; ++i) readers.push_back(cluster.nodes()[i % 3].Connect());
  std::vector<int> seen(kReaders);
  int count = 0;
  const auto count_up = [&] {
    ++count;
    for (int i = 0; i < kCounters; ++i) cluster.Put(Shipment(i), std::to_string(count));
  };
  count_up();
  cluster.CatchUp();
  StallAtRandom(cluster, 300ms);

  for (int round = 0; round < 10; ++round) {
    const int acknowledged = count;
    std::vector<Pending<std::string>> reads;
    reads.reserve(kReaders);
    for (int i = 0; i < kReaders; ++i) {
      const When when = (i + round) % 2 == 0 ? When::Latest() : When::Recent();
      reads.push_back(readers[i].GetAsync(Shipment(i % kCounters), when));
    }
    for (const auto& read : reads) {
      for (; !read.ready(); cluster.RunFor(30ms)) count_up();
    }
    for (int i = 0; i < kReaders; ++i) {
      const int least = (i + round) % 2 == 0 ? std::max(seen[i], acknowledged) : seen[i];
      seen[i] = std::stoi(reads[i].get());
      ASSERT_GE(seen[i], least) << "reader " << i;
    }
  }
  EXPECT_GE(cluster.follower().node().checkpoints_adopted(), 20);
}

TEST(Pruning, EachGenerationIsFreedWhenItsLastReaderLeavesInAnyOrder) {
  std::array order = {0, 1, 2};
  do {
    TestCluster cluster;
    TestNode& node = cluster.follower();
    std::deque<Pause> pauses;
    std::vector<Pending<std::string>> reads;
    std::vector<std::weak_ptr<const Generation>> generations;
    for (int i = 0; i < 3; ++i) {
      cluster.Put("k", std::to_string(i));
      cluster.CatchUp();
      generations.emplace_back(node.view()->generations.back());
      pauses.emplace_back("read.view_taken");
      reads.push_back(node.GetAsync("k", When::Recent()));
      pauses.back().WaitUntilReached();
      cluster.Cycle();
    }
    const uint64_t pickups = node.node().checkpoints_adopted();
    for (const int reader : order) {
      EXPECT_FALSE(generations[reader].expired());
      pauses[reader].Release();
      EXPECT_EQ(reads[reader].get(), std::to_string(reader));
      cluster.RunFor(10ms);
      EXPECT_TRUE(generations[reader].expired());
    }
    EXPECT_EQ(node.node().checkpoints_adopted(), pickups);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Pruning, VersionLeftInIngestNeverShadowsTheCheckpointThatANodeJumpsTo) {
  TestCluster cluster;
  TestNode& behind = cluster.follower();
  cluster.Put("k", "v1");
  cluster.CatchUp();
  std::map<std::string, Bytes> old_log;
  for (const std::string& name : cluster.store().Names("log/")) {
    old_log[name] = *cluster.store().Read(name);
  }
  behind.Isolate();
  behind.CutOffFromStore();
  cluster.network().BreakLinks(behind.name());
  cluster.Put("k", "v2");
  CollectWithoutStragglers(cluster);
  // The record that holds v1 is there to be read again.
  for (const auto& [name, bytes] : old_log) cluster.store().Write(name, bytes);
  cluster.store().SetCutOff(behind.name(), false);
  cluster.WaitUntil([&] { return cluster.times_reached("pickup.jumped") > 0; }, "a jump");
  EXPECT_EQ(behind.Get("k", behind.view()->applied_ts()), "v2");

  cluster.Heal();
  cluster.CatchUp();
  cluster.Promote(behind);
  cluster.Cycle();
  cluster.ExpectMatchesOracle();
  behind.Restart();
  EXPECT_EQ(behind.Get("k"), "v2");
}

TEST(Pins, HoldThroughFailoverCollectionAndRestartsUntilTheyExpire) {
  TestCluster cluster({.settings = kShortRetention});
  const Timestamp pinned = cluster.Put("k", "pinned");
  cluster.Pin(pinned, 2min);
  cluster.Cycle();
  const Timestamp deleted = cluster.Delete("k");
  cluster.leader().Kill();
  CollectWithoutStragglers(cluster);
  cluster.ExpectMatchesOracle(pinned);
  RestartAll(cluster);
  CollectWithoutStragglers(cluster);
  cluster.ExpectMatchesOracle(pinned);
  EXPECT_EQ(cluster.leader().view()->horizon(), pinned);

  cluster.RunFor(2min);
  EXPECT_EQ(CountPins(cluster.follower()), 0);
  cluster.MoveHorizonPast(deleted);
  EXPECT_EQ(cluster.follower().Get("k", pinned), "TOOOLD");
}

TEST(Pins, ThatRaceTheHorizonAreHonouredOrTooOld) {
  std::map<std::string, int> outcomes;
  for (Duration lead = -2ms; lead <= 2ms; lead += 100us) {
    TestCluster cluster({.settings = kShortRetention});
    const Timestamp ts = cluster.Put("k", "old");
    cluster.Put("k", "new");
    cluster.RunFor(2s);
    // The cut moves the horizon past `ts`, unless the pin comes first.
    std::array<Command, 2> racers = {AddPin{ts, 1h}, CutNow{}};
    const size_t first = lead > 0s ? 0 : 1;
    std::array<std::optional<Pending<Result<Receipt>>>, 2> answers;
    answers[first] = cluster.follower(first).SubmitAsync(racers[first]);
    cluster.RunFor(std::chrono::abs(lead));
    answers[1 - first] = cluster.follower(1 - first).SubmitAsync(racers[1 - first]);
    const std::string outcome = Outcome(answers[0]->get());
    ++outcomes[outcome];
    cluster.Cycle(2);
    for (TestNode& node : cluster.nodes()) {
      EXPECT_EQ(node.Get("k", ts), outcome == "OK" ? "old" : "TOOOLD");
    }
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(testing::Key("OK"), testing::Key("TOOOLD")));
}

TEST(SimulationFindings, StalledListingKeepsAPinThatWasRenewedMeanwhile) {
  TestCluster cluster({.settings = {.lease = 10s}});
  const int64_t id = cluster.Pin(cluster.Put("k", "v"), 1s);
  Pause pause("read.view_taken");
  TestClient client = cluster.leader().Connect();
  auto pins = client.Call([](Session& session) { return session.Pins(); });
  pause.WaitUntilReached();
  ASSERT_EQ(Outcome(cluster.leader().Submit(RenewPin{id, 1h})), "OK");
  cluster.RunFor(2s);
  pause.Release();
  EXPECT_EQ(pins.get()->size(), 1);
}

TEST(Collection, WaitsABoundedTimeForANodeThatHoldsAnOldCheckpoint) {
  TestCluster cluster;
  TestNode& reader = cluster.follower();
  cluster.Put("k", "old");
  cluster.RunFor(3s);  // A new leader waits for nodes that it has not heard from, too.
  cluster.Cycle();
  const std::string manifest = ManifestName(reader.view()->checkpoint->manifest().ref);
  const ViewPtr held = reader.view();
  cluster.Put("k", "new");
  cluster.Cycle(3);
  EXPECT_TRUE(cluster.store().Read(manifest));
  CollectWithoutStragglers(cluster);
  EXPECT_FALSE(cluster.store().Read(manifest));
}

}  // namespace
}  // namespace varve::sim
