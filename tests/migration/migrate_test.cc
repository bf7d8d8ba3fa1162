// What a starting node makes of an old log.
#include <gtest/gtest-spi.h>

#include "cluster/takeover.h"
#include "store/filler.h"
#include "tests/migration/old_cluster.h"
#include "tests/scenarios/captured_log.h"

namespace varve::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Two epochs, and three records that nothing confirms.
void WriteStory(OldCluster& cluster) {
  cluster.WriteCheckpoint();
  cluster.Append("a");
  cluster.Append(cluster.Fence());
  cluster.Append("b");
  cluster.Append("c", 1);
  cluster.Append("d", 2);
}
const Rows kStory = {"a=a", "b=b", "c=c", "d=d"};

uint64_t Requests(SimStore& store) {
  return store.requests(StoreOp::kCreate) + store.requests(StoreOp::kGet) +
         store.requests(StoreOp::kList) + store.requests(StoreOp::kDelete);
}

// What a node logs that does not come to serve, and changes nothing.
std::string LogOfRefusal(OldCluster& cluster) {
  const std::vector<std::string> before = cluster.store().Names();
  return CaptureLog([&] {
    TestNode& node = cluster.StartNode();
    cluster.RunFor(10s);
    EXPECT_FALSE(node.serving());
    EXPECT_EQ(cluster.store().Names(), before);
    node.Kill();
  });
}

TEST(Migration, DoesNotTakeAnEpochForAnOldOneBecauseItsStartIsMissed) {
  OldCluster cluster;
  WriteStory(cluster);
  const Epoch old = cluster.end().epoch;
  cluster.AddNode().Put("e", "e");
  const Epoch later = cluster.leader().view()->leadership->epoch;
  cluster.leader().Kill();
  cluster.store().conditions().may_misplace = true;
  cluster.store().Remove(StartName(cluster.cluster_id(), later.number));
  const auto is_old = [&](Epoch epoch) {
    return cluster.Await(format2::IsOld(cluster.client(), cluster.cluster_id(), epoch));
  };
  EXPECT_EQ(Outcome(is_old(later)), "UNAVAILABLE");
  EXPECT_TRUE(*is_old(old));
}

TEST(Migration, LeavesALogThatATakeoverCanRead) {
  OldCluster cluster;
  WriteStory(cluster);
  const SimStore::Trap no_roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  EXPECT_EQ(Outcome(cluster.Await(TakeOver(cluster.client(), cluster.cluster_id()))), "OK");
  cluster.AddNode().Put("e", "e");
  cluster.leader().Kill();
  EXPECT_EQ(Outcome(cluster.Await(TakeOver(cluster.client(), cluster.cluster_id()))), "OK");
}

TEST(Migration, KeepsALastRecordThatTheStoreMissesMeanwhile) {
  OldCluster cluster;
  cluster.store().conditions().may_misplace = true;
  WriteStory(cluster);
  const std::string last = RecordName(cluster.Append("e"));
  const Bytes hidden = *cluster.store().Read(last);
  cluster.store().Remove(last);
  const auto upgrade = [&] {
    return Outcome(cluster.Await(
        TakeOver(cluster.client(), cluster.cluster_id(), {.stopped_through = cluster.closed()})));
  };
  EXPECT_THAT(LogOfRefusal(cluster), HasSubstr("varve upgrade"));
  const std::vector<std::string> before = cluster.store().Names();
  EXPECT_EQ(upgrade(), "ERR");
  EXPECT_EQ(cluster.store().Names(), before);

  cluster.store().Write(last, hidden);
  EXPECT_EQ(upgrade(), "OK");
  EXPECT_EQ(cluster.AddNode().Get("e"), "e");
}

TEST(Migration, AnOfflineUpgradeLeavesALogThatGrowsAlone) {
  OldCluster cluster;
  WriteStory(cluster);
  Executor::Current().PostAt(Now() + 1s, [&] { cluster.Append("e"); });
  EXPECT_EQ(Outcome(cluster.Await(TakeOver(cluster.client(), cluster.cluster_id(),
                                           {.stopped_through = cluster.closed()}))),
            "ERR");
  EXPECT_FALSE(cluster.store().Read(RecordName(cluster.end())));
  EXPECT_EQ(cluster.AddNode().Get("e"), "e");
}

TEST(Migration, LeavesRowHeadersRefusedUntilTheFormatIsRaised) {
  OldCluster cluster;
  WriteStory(cluster);
  TestNode& node = cluster.AddNode();
  Commit commit = Write(OpKind::kPut, "k", "v");
  commit.row_headers = {"header"};
  EXPECT_THAT(node.Submit(commit).error().message, HasSubstr("UPGRADE 4"));
  cluster.RunFor(5s);
  ASSERT_EQ(Outcome(node.Submit(RaiseFormat{4})), "OK");
  EXPECT_EQ(Outcome(node.Submit(commit)), "OK");
}

TEST(Migration, KeepsUnconfirmedRecordsAndLeavesOutThoseBeyondAGap) {
  OldCluster cluster;
  WriteStory(cluster);
  const LogPosition gap = cluster.Append("never landed", 3);
  cluster.Append("beyond", 4);
  cluster.store().Remove(RecordName(gap));

  EXPECT_EQ(cluster.AddNode().Scan(), kStory);
}

TEST(Migration, JoinsPartsAndDropsThoseOfAnUnfinishedBatch) {
  OldCluster cluster;
  const auto append_parts = [&](const std::string& key, size_t parts) {
    const Bytes whole = std::get<BatchPart>(cluster.Batch(key).body).bytes;
    for (size_t i = 0; i < parts; ++i) {
      format2::Record record = cluster.Batch();
      record.body = i == 0 ? BatchPart{whole.Slice(0, 5), false} : BatchPart{whole.Slice(5), true};
      cluster.Append(record);
    }
  };
  append_parts("fenced", 1);
  cluster.Append(cluster.Fence());
  append_parts("whole", 2);
  append_parts("killed", 1);

  EXPECT_THAT(cluster.AddNode().Scan(), ElementsAre("whole=whole"));
}

TEST(Migration, TwinOutranksItsSlot) {
  OldCluster cluster;
  const format2::Record replacing_fence = cluster.Fence();
  const format2::Record record = cluster.Batch("a");
  cluster.Append(record);
  cluster.WriteTwin(record);
  cluster.WriteRecord(replacing_fence);

  const format2::Record replacing_record = cluster.Batch("deposed");
  const format2::Record fence = cluster.Fence();
  cluster.Append(fence);
  cluster.WriteTwin(fence);
  cluster.WriteRecord(replacing_record);
  cluster.Append("b");

  EXPECT_THAT(cluster.AddNode().Scan(), ElementsAre("a=a", "b=b"));
}

TEST(Migration, RefusesALogThatHasLostOrDamagedAnyConfirmedRecord) {
  // The checkpoint's commit, "a", and the fence.
  for (const int64_t index : {1, 2, 3}) {
    for (const bool lost : {false, true}) {
      OldCluster cluster;
      WriteStory(cluster);
      const std::string name = cluster.store().Names(kLogPrefix)[index];
      lost ? cluster.store().Remove(name) : cluster.store().FlipBit(name, 20);

      EXPECT_THAT(LogOfRefusal(cluster), HasSubstr("CORRUPT " + name));
      EXPECT_THAT(cluster.Damaged(), ElementsAre(HasSubstr(name)));
    }
  }
}

TEST(Migration, OpenBugServesNothingFromBeforeTheDamage) {
  OldCluster cluster;
  cluster.Append("a");
  cluster.store().FlipBit(RecordName(cluster.Append("b")), 20);
  cluster.Append("c");
  const TestNode& node = cluster.StartNode();
  cluster.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(node.serving()), "serving");
}

TEST(Migration, RefusesALogThatEndsBeforeItsRootSays) {
  OldCluster cluster;
  cluster.WriteCheckpoint();
  const std::string commit = cluster.store().Names(kLogPrefix).back();
  cluster.store().Remove(commit);
  EXPECT_THAT(LogOfRefusal(cluster), HasSubstr("CORRUPT " + commit));
}

TEST(Migration, WaitsForALastRecordThatCannotBeRead) {
  OldCluster cluster;
  const std::string name = RecordName(cluster.Append("a"));
  cluster.store().SetUnreadable(name, true);
  EXPECT_THAT(LogOfRefusal(cluster), HasSubstr(name));
  cluster.store().SetUnreadable(name, false);
  EXPECT_THAT(cluster.AddNode().Scan(), ElementsAre("a=a"));
}

TEST(Migration, WaitsForAnOldLeaderToStop) {
  OldCluster cluster;
  const std::string log = CaptureLog([&] {
    cluster.StartNode();
    for (int i = 0; i < 100; ++i) {
      cluster.RunFor(OldCluster::kLease / 4);
      i % 10 == 0 ? cluster.WriteCheckpoint() : void(cluster.Append(""));
    }
  });
  EXPECT_THAT(log, HasSubstr("Stop all such nodes"));

  cluster.Append("last");
  EXPECT_THAT(cluster.leader().Scan(), ElementsAre("last=last"));
}

TEST(Migration, WritesNothingUntilTheLeaseHasRunOutOnASlowClock) {
  OldCluster cluster;
  cluster.Append("a");
  const std::vector<std::string> before = cluster.store().Names();
  const TestNode& node = cluster.StartNode();
  cluster.RunFor(OldCluster::kLease * 21 / 20);
  EXPECT_EQ(cluster.store().Names(), before);
  cluster.RunFor(200ms);
  EXPECT_TRUE(node.serving());
}

TEST(Migration, StartsAgainIfItsFenceLandsInACollectedSlot) {
  OldCluster cluster;
  cluster.Append("");
  SimStore::Trap fence(
      cluster.store(),
      {.op = StoreOp::kCreate, .prefix = RecordName(cluster.end()), .whole_name = true},
      Fate::kHold);
  cluster.StartNode();
  cluster.WaitUntil([&] { return !fence.caught().empty(); }, "the fence");
  cluster.WriteCheckpoint();
  cluster.Append("a");
  fence.Release();

  EXPECT_THAT(cluster.leader().Scan(), ElementsAre("a=a"));
  EXPECT_THAT(cluster.AddNode().Scan(), ElementsAre("a=a"));
}

TEST(Migration, IsSafeToKillAtEveryRequest) {
  for (const bool cuts_power : {false, true}) {
    uint64_t requests = 0;
    for (bool collected = false; !collected;) {
      SCOPED_TRACE(++requests);
      OldCluster cluster;
      WriteStory(cluster);
      const std::string last = cluster.store().Names(kLogPrefix).back();
      const uint64_t goal = Requests(cluster.store()) + requests;
      TestNode& node = cluster.StartNode({.tuning = {.retire_patience = 1ms}});
      const auto is_due = [&] { return Requests(cluster.store()) >= goal; };
      cluster.WaitUntil([&] { return is_due() || (node.serving() && node.view()->leading); },
                        "a leader");
      while (!is_due()) {
        const auto cut = node.SubmitAsync(CutNow{});
        cluster.WaitUntil([&] { return is_due() || cut.ready(); }, "a cut");
      }
      // So that the request is sometimes half done.
      cluster.RunFor(cuts_power ? 700us : 0us);
      collected = !cluster.store().Read(last);  // A power cut would undo the delete.
      cuts_power ? cluster.CutPower() : node.Kill();
      cluster.RunFor(10ms);

      ASSERT_THAT(cluster.Damaged(), IsEmpty());
      ASSERT_EQ(cluster.AddNode().Scan(), kStory);
      cluster.Put("e", "new");
    }
    RecordProperty("requests", std::to_string(requests));
  }
}

TEST(Migration, ManyNodesDoItAtOnceOnAFailingStore) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    OldCluster cluster(seed);
    WriteStory(cluster);
    cluster.store().conditions().fault_rate = 0.05;
    for (int i = 0; i < 5; ++i) cluster.StartNode({.may_lead = i % 2 == 0});
    cluster.WaitUntil([&] { return std::ranges::all_of(cluster.nodes(), &TestNode::serving); },
                      "all to serve");
    cluster.store().conditions().fault_rate = 0;
    cluster.RunFor(10s);
    cluster.CatchUp();
    for (TestNode& node : cluster.nodes()) ASSERT_EQ(node.Scan(), kStory);
  }
}

TEST(Migration, NodeThatMayNotLeadDoesItAlone) {
  OldCluster cluster;
  WriteStory(cluster);
  TestNode& node = cluster.AddNode({.may_lead = false});
  EXPECT_EQ(node.Scan(node.view()->applied_ts()), kStory);
  EXPECT_EQ(cluster.AddNode().Scan(), kStory);
}

TEST(Migration, SlowNodeCatchesUpWithOneThatHasCollectedTheOldLog) {
  OldCluster cluster;
  WriteStory(cluster);
  SimStore::Trap creates(cluster.store(), {.op = StoreOp::kCreate, .process = "n0"}, Fate::kHold);
  TestNode& slow = cluster.StartNode();
  cluster.AddNode();
  cluster.Cycle(2);
  cluster.RunFor(1min);
  creates.Release();
  cluster.WaitUntil([&] { return slow.serving(); }, "the slow node");
  EXPECT_EQ(slow.Scan(), kStory);
}

TEST(Migration, MakesRoomInAFullStore) {
  OldCluster cluster;
  WriteStory(cluster);
  Filler filler(cluster.client());
  ASSERT_TRUE(cluster.Await(filler.Add(kMiB, Lane::kLog, cluster.outside().executor())).ok());
  cluster.store().SetCapacity(cluster.store().UsedBytes());
  EXPECT_EQ(cluster.AddNode().Scan(), kStory);
}

TEST(Migration, SweepsAFullStoreThatHasNoFiller) {
  OldCluster cluster;
  WriteStory(cluster);
  cluster.store().Write(ObjectName(ObjectKind::kTable, {}), Bytes(std::string(kMiB, 't')));
  cluster.store().SetCapacity(cluster.store().UsedBytes());
  EXPECT_EQ(cluster.AddNode().Scan(), kStory);
}

TEST(Migration, TakesAsLongAsASlowStoreNeeds) {
  OldCluster cluster;
  for (int i = 0; i < 2000; ++i) cluster.Append("");
  cluster.Append("a");
  cluster.store().SetDelay("n0", 1s);
  TestNode& node = cluster.StartNode();
  const Process* const first = &node.process();
  cluster.WaitUntil([&] { return node.serving(); }, "the node", 5min);
  EXPECT_EQ(&node.process(), first);
  EXPECT_THAT(node.Scan(node.view()->applied_ts()), ElementsAre("a=a"));
}

TEST(Verify, ReadsAnOldLogAndWritesNothing) {
  OldCluster cluster;
  WriteStory(cluster);
  const uint64_t creates = cluster.store().requests(StoreOp::kCreate);
  EXPECT_THAT(cluster.Damaged(), IsEmpty());
  EXPECT_EQ(cluster.store().requests(StoreOp::kCreate), creates);
}

TEST(Verify, IgnoresARecordThatNoLogCanReach) {
  OldCluster cluster;
  format2::Record stray = cluster.Batch();
  stray.position.epoch.number = INT64_MAX - 1;
  cluster.WriteRecord(stray);
  EXPECT_THAT(cluster.Damaged(), IsEmpty());
}

TEST(Verify, ReadsOnFromAnOldLogIntoTheNew) {
  OldCluster cluster;
  WriteStory(cluster);
  cluster.AddNode().Put("e", "new");
  cluster.CutPower();
  const std::string name = cluster.store().Names(kLogPrefix).back();
  cluster.store().FlipBit(name, 20);
  EXPECT_THAT(cluster.Damaged(), ElementsAre(HasSubstr(name)));
}

TEST(Verify, NamesEachLostOrDamagedClaimAndStart) {
  OldCluster cluster;
  TestNode& node = cluster.StartNode();
  for (int epoch = 0; epoch < 3; ++epoch) {
    node.Restart();
    cluster.Put("a", "new");
    if (epoch == 1) cluster.Cycle();
  }
  cluster.CutPower();
  ASSERT_THAT(cluster.Damaged(), IsEmpty());

  int tried = 0;
  for (const std::string& name : cluster.store().Names(kEpochPrefix)) {
    if (name.ends_with(".door")) continue;
    const Bytes sound = *cluster.store().Read(name);
    cluster.store().FlipBit(name, 15);
    EXPECT_THAT(cluster.Damaged(), Contains(HasSubstr(name)));
    cluster.store().Remove(name);
    EXPECT_THAT(cluster.Damaged(), Contains(HasSubstr(name)));
    cluster.store().Write(name, sound);
    ++tried;
  }
  EXPECT_EQ(tried, 6);
}

}  // namespace
}  // namespace varve::sim
