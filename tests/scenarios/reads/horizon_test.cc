// What can be read at each timestamp, wherever the cuts and the horizon fall.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(Horizon, IsExactOnEveryNodeAndSoIsTheCut) {
  TestCluster cluster({.settings = kShortRetention});
  cluster.Put("k", "below");
  const Timestamp horizon = cluster.Put("k", "at the horizon");
  cluster.Pin(horizon);
  cluster.RunFor(2s);
  cluster.Put("k", "before the cut");
  cluster.Cycle(2);
  const Timestamp cut = cluster.leader().view()->checkpoint->cut_ts();
  cluster.Put("k", "after the cut");
  cluster.CatchUp();

  for (TestNode& node : cluster.nodes()) {
    ASSERT_EQ(node.view()->horizon(), horizon);
    EXPECT_EQ(node.Get("k", horizon - 1us), "TOOOLD");
    EXPECT_EQ(node.Scan(horizon - 1us), Rows{"TOOOLD"});
    EXPECT_EQ(node.Get("k", horizon), "at the horizon");
  }
  for (const Timestamp ts : {horizon, cut - 1us, cut, cut + 1us}) cluster.ExpectMatchesOracle(ts);
}

TEST(Horizon, LeavesAKeyThatWasWrittenOnceLongAgo) {
  TestCluster cluster({.settings = kConstantCycles, .node = {.storage = {.runs = 2}}});
  cluster.Put("ancient", "still here");
  for (int i = 0; i < 40; ++i, cluster.RunFor(200ms)) {
    cluster.Put("busy", "v");
    cluster.Delete("busy");
  }
  EXPECT_GT(cluster.times_reached("compaction.delete_dropped"), 0);
  RestartAll(cluster);
  EXPECT_EQ(cluster.follower().Get("ancient"), "still here");
  cluster.ExpectMatchesOracle();
}

// Bit n of `cuts` puts a cut after write n.
std::vector<Timestamp> PutAndDeleteTwice(TestCluster& cluster, unsigned cuts) {
  std::vector<Timestamp> times;
  for (unsigned i = 0; i < 4; ++i) {
    times.push_back(i % 2 == 0 ? cluster.Put("k", std::to_string(i)) : cluster.Delete("k"));
    if ((cuts >> i & 1U) != 0) cluster.Cycle();
  }
  return times;
}

TEST(Horizon, PutsAndDeletesReadRightWhereverTheCutsAndTheHorizonFall) {
  for (unsigned cuts = 0; cuts < 16; ++cuts) {
    SCOPED_TRACE(cuts);
    TestCluster cluster({.node = {.storage = {.runs = 2}}});
    const std::vector<Timestamp> times = PutAndDeleteTwice(cluster, cuts);
    const auto expect_exact_from = [&](Timestamp horizon) {
      for (const Timestamp write : times) {
        if (write > horizon) cluster.ExpectMatchesOracle(write - 1us);
        if (write >= horizon) cluster.ExpectMatchesOracle(write);
      }
    };
    expect_exact_from({});
    std::vector<int64_t> pins;
    std::ranges::transform(times, std::back_inserter(pins),
                           [&](Timestamp ts) { return cluster.Pin(ts); });
    for (size_t i = 0; i < times.size(); ++i) {
      cluster.MoveHorizonPast(times[i] - 1us);
      expect_exact_from(times[i]);
      ASSERT_EQ(Outcome(cluster.leader().Submit(RemovePin{pins[i]})), "OK");
    }
  }
}

constexpr int kAccounts = 8;

Result<Entries> ReadAccounts(TestNode& node, When when) {
  std::vector<std::string> keys(kAccounts);
  for (int i = 0; i < kAccounts; ++i) keys[i] = Shipment(i);
  return node.Connect().Call([=](Session& session) { return session.Get(when, keys); }).get();
}

TEST(Transfers, KeepTheirTotalInEveryScanAndMultiKeyRead) {
  TestCluster cluster({.settings = {.retention = 5s, .checkpoint_interval = 100ms},
                       .node = {.tuning = {.record_bytes = 64}}});
  Random& random = cluster.world().random();
  Commit opening;
  for (int i = 0; i < kAccounts; ++i) {
    opening.ops.push_back({OpKind::kPut, Shipment(i), Bytes("0")});
  }
  ASSERT_EQ(Outcome(cluster.leader().Submit(opening)), "OK");
  cluster.CatchUp();
  StallAtRandom(cluster, 50ms);

  for (int round = 0; round < 100; ++round) {
    std::vector<Pending<Result<Receipt>>> transfers;
    for (TestNode& node : cluster.nodes()) {
      const int from = static_cast<int>(random.Below(kAccounts));
      transfers.push_back(node.SubmitAsync(
          Commit{{{.kind = OpKind::kIncrement, .key = Shipment(from), .delta = -round},
                  {.kind = OpKind::kIncrement,
                   .key = Shipment((from + 3) % kAccounts),
                   .delta = round}}}));
    }
    TestNode& node = cluster.nodes()[round % 3];
    int total = 0;
    for (const std::string& row :
         node.Scan(When::Recent(), {.reverse = round % 2 == 0, .limit = 3})) {
      total += std::stoi(row.substr(row.find('=') + 1));
    }
    ASSERT_EQ(total, 0);
    const Result<Entries> read = ReadAccounts(node, When::Recent());
    for (const Entry& entry : read->entries) total += std::stoi(std::string(entry.value.view()));
    ASSERT_EQ(total, 0);
    for (auto& transfer : transfers) ASSERT_EQ(Outcome(transfer.get()), "OK");
  }
  EXPECT_GT(cluster.times_reached("log.batch_split"), 0);
  EXPECT_GE(cluster.follower().node().checkpoints_adopted(), 10);
}

TEST(AwkwardBytes, SurviveIngestCyclesFailoverAndRestart) {
  TestCluster cluster({.settings = kShortRetention});
  cluster.Put("large", Large('x'));
  const ViewPtr view = cluster.leader().view();
  const std::vector<std::string> awkward = {
      std::string(1, '\0'), std::string(9, '\0'), "\xff", std::string(kMaxKeyBytes, '\xff'),
      "VARVE\x01", "VARVEBL\x01", "\r\n$-1\r\n",
      // A blob pointer, and a whole stored object.
      std::string(view->FindInIngest(Space::kRows, "large", {})->payload),
      std::string(cluster.store().Read("cluster")->view())};
  cluster.Put("empty", "");
  for (const std::string& bytes : awkward) cluster.Put(bytes, bytes);
  cluster.ExpectMatchesOracle();
  cluster.Cycle(2);
  cluster.ExpectMatchesOracle();
  for (const std::string& bytes : awkward) cluster.Put(bytes.substr(1) + '\0', "");
  cluster.leader().Kill();
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
  EXPECT_EQ(cluster.follower().Get("empty"), "");
}

TEST(Horizon, MovesWithAJumpSoThatCompactedHistoryIsTooOld) {
  TestCluster cluster({.settings = kShortRetention});
  TestNode& behind = cluster.follower();
  behind.Isolate();
  behind.CutOffFromStore();
  const Timestamp between = cluster.Put("k", "compacted away");
  cluster.MoveHorizonPast(cluster.Put("k", "new"));
  CollectWithoutStragglers(cluster);
  ASSERT_LT(behind.view()->horizon(), between);

  cluster.store().SetCutOff(behind.name(), false);
  cluster.WaitUntil([&] { return cluster.times_reached("pickup.jumped") > 0; }, "a jump");
  behind.CutOffFromStore();  // No later record can tell it the horizon.
  EXPECT_EQ(behind.Get("k", between), "TOOOLD");
}

}  // namespace
}  // namespace varve::sim
