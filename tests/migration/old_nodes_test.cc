// Nodes of release 0.2.0 that were paused, played by making their requests.
#include <gtest/gtest-spi.h>

#include "base/envelope.h"
#include "catalog/roots.h"
#include "migration/rollback.h"
#include "store/create.h"
#include "tests/migration/old_cluster.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using format2::BidName;
using format2::TwinName;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Each request follows a pause, so that it may fall between any two of a migration's.
class OldNode {
 public:
  explicit OldNode(OldCluster& cluster) : cluster_(cluster), store_(cluster.client()) {}

  // Whether a leader whose clock stood still acknowledges the record.
  Task<bool> Lead(format2::Record record) {
    if (!co_await Create(RecordName(record.position), record)) co_return false;
    co_await Pause();
    if (!*co_await store_.Exists(BidName(record.position), Lane::kLog)) co_return true;
    co_return co_await Create(TwinName(record.position), record);
  }

  // Whether a candidate wins by `fence`, and then acknowledges `first`.
  Task<bool> Stand(format2::Record fence, format2::Record first) {
    if (!co_await Create(RecordName(fence.position), fence)) co_return false;
    if (!co_await Create(TwinName(fence.position), fence)) co_return false;
    co_return co_await Lead(first);
  }

 private:
  static Future<Done> Pause() { return Sleep(Jitter(30ms)); }

  Task<bool> Create(std::string name, format2::Record record) {
    co_await Pause();
    co_return (co_await CreateExactly(store_, name, cluster_.Sealed(record), Lane::kLog, 0s)).ok();
  }

  OldCluster& cluster_;
  Store& store_;
};

void AwaitObject(OldCluster& cluster, const std::string& name) {
  cluster.WaitUntil([&] { return cluster.store().Read(name).has_value(); }, name);
}

bool HasLost(OldCluster& cluster, LogPosition noted) {
  return *cluster.Await(format2::HasLost(cluster.client(), cluster.cluster_id(), noted));
}

TEST(OldNodes, WhatOneAcknowledgesDuringAMigrationIsKept) {
  std::map<std::pair<bool, bool>, int> outcomes;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    SCOPED_TRACE(seed);
    OldCluster cluster(seed);
    const LogPosition last = cluster.Append("a");
    cluster.StartNode();
    cluster.StartNode();
    AwaitObject(cluster, TwinName(last));

    OldNode old(cluster);
    const bool stands = seed % 2 == 0;
    const format2::Record fence = cluster.Fence();
    format2::Record late = cluster.Batch("late");
    if (stands) late.position = fence.next();
    TaskScope scope;
    Pending answer(cluster, Start(scope, stands ? old.Stand(fence, late) : old.Lead(late)));
    // That release survives any number of replaced records, but no replaced twin.
    cluster.store().conditions().replace_rate = 1;
    AwaitObject(cluster, TwinName(cluster.end()));
    cluster.store().conditions().replace_rate = 0;
    const bool acknowledged = answer.get();
    ++outcomes[{stands, acknowledged}];

    const Rows rows = cluster.leader().Scan();
    if (acknowledged) ASSERT_THAT(rows, ElementsAre("a=a", "late=late"));
    cluster.AddNode();
    cluster.RunFor(5s);
    for (TestNode& node : cluster.nodes()) ASSERT_EQ(node.Scan(), rows);
    cluster.CutPower();
    ASSERT_THAT(cluster.Damaged(), IsEmpty());
  }
  EXPECT_EQ(outcomes.size(), 4);
}

TEST(OldNodes, NoneFindsTheSlotAfterTheClosingFenceEmpty) {
  OldCluster cluster;
  cluster.Append("a");
  cluster.StartNode();
  AwaitObject(cluster, RecordName(cluster.end()));
  const LogPosition stopper = format2::Stopper(cluster.end()).position;
  for (const std::string& name : {RecordName(stopper), TwinName(stopper)}) {
    EXPECT_EQ(EnvelopeVersion(cluster.store().Read(name).value()), 3);
  }
}

TEST(OldNodes, FirstStartOutranksARecordThatReplacesTheFenceAndItsTwin) {
  OldCluster cluster;
  cluster.Append("a");
  cluster.AddNode().Put("b", "new");
  const format2::Record late = cluster.Batch("late");
  cluster.WriteRecord(late);
  cluster.WriteTwin(late);
  cluster.CutPower();

  cluster.AddNode();
  EXPECT_THAT(cluster.leader().Scan(), ElementsAre("a=a", "b=new"));
}

TEST(OldNodes, OpenBugLoseAWriteWhoseRecordReplacesTheFenceAndItsTwin) {
  OldCluster cluster;
  cluster.Append("a");
  TestNode& node = cluster.AddNode();
  node.Put("b", "new");
  cluster.store().conditions().replace_rate = 1;
  OldNode old(cluster);
  const bool acknowledged = cluster.Await(old.Lead(cluster.Batch("late")));
  cluster.store().conditions().replace_rate = 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node.Get("late"), acknowledged ? "late" : kAbsent), kAbsent);
}

TEST(OldNodes, CollectionTakesTheOldDataAndSparesWhatStopsThem) {
  OldCluster cluster;
  const format2::Record twinned = cluster.Batch("a");
  cluster.WriteTwin(twinned);
  cluster.Append(twinned);
  format2::Record beyond_fence = cluster.Batch("deposed");
  beyond_fence.position = beyond_fence.next();
  cluster.WriteRecord(beyond_fence);
  const LogPosition fence = cluster.Append(cluster.Fence());
  cluster.store().Write(BidName(fence), Bytes("."));
  cluster.Append("b");

  TestNode& node = cluster.StartNode();
  for (int epoch = 0; epoch < 2; ++epoch) {
    node.Restart();
    CollectWithoutStragglers(cluster);
  }
  std::vector<std::string> left = cluster.store().Names(kLogPrefix);
  const std::string own = RecordName({node.view()->leadership->epoch, {}});
  std::erase_if(left, [&](const std::string& name) { return name > own; });
  const LogPosition end = cluster.end();
  const LogPosition stopper = format2::Stopper(end).position;
  EXPECT_THAT(left, UnorderedElementsAre(RecordName({{}, Slot{1}}), RecordName(fence),
                                         BidName(fence), RecordName(end), BidName(end),
                                         TwinName(end), RecordName(stopper), TwinName(stopper)));
}

// A candidate whose fence lands in a collected slot learns of that only from the newest root.
TEST(OldNodes, NothingIsDeletedBeforeARootThatTheyRefuse) {
  OldCluster cluster;
  const format2::Record covered = cluster.Batch();
  cluster.WriteCheckpoint();
  cluster.WriteRecord(covered);
  SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, std::string(kRootPrefix)}, Fate::kHold);
  cluster.AddNode();
  cluster.RunFor(1min);
  EXPECT_TRUE(cluster.store().Read(RecordName(covered.position)));
  roots.Release();
  WaitUntilCollected(cluster, RecordName(covered.position));
}

TEST(OldNotes, RaiseNoFalseAlarm) {
  OldCluster cluster;
  std::vector<LogPosition> noted = {cluster.Append("")};
  cluster.WriteCheckpoint();
  noted.push_back(cluster.Append("a"));
  cluster.Append(cluster.Fence());
  noted.push_back(cluster.Append("b"));
  const auto lost = [&] {
    return std::ranges::count_if(noted, std::bind_front(HasLost, std::ref(cluster)));
  };
  EXPECT_EQ(lost(), 0);
  cluster.AddNode();
  EXPECT_EQ(lost(), 0);
  CollectWithoutStragglers(cluster);
  ASSERT_FALSE(cluster.store().Read(RecordName(noted.back())));
  EXPECT_EQ(lost(), 0);
}

TEST(OldNotes, ShowARollbackEvenOnceTheStoreIsMigrated) {
  OldCluster cluster;
  cluster.Append("a");
  const std::vector<std::string> copied = cluster.store().Names();
  std::vector<LogPosition> noted = {cluster.Append("b"), cluster.Append("c")};
  cluster.Append(cluster.Fence());
  noted.push_back(cluster.Append("d"));
  for (const std::string& name : cluster.store().Names()) {
    if (std::ranges::count(copied, name) == 0) cluster.store().Remove(name);
  }
  const auto lost = [&] {
    return std::ranges::count_if(noted, std::bind_front(HasLost, std::ref(cluster)));
  };
  EXPECT_EQ(lost(), 3);
  cluster.AddNode();
  EXPECT_EQ(lost(), 3);
  CollectWithoutStragglers(cluster);
  EXPECT_EQ(lost(), 3);
}

}  // namespace
}  // namespace varve::sim
