// `varve clone` beside a cluster that goes on overwriting, compacting and collecting.
#include "admin/clone/clone.h"

#include <gtest/gtest-spi.h>

#include "admin/offline_tree.h"
#include "admin/verify.h"
#include "catalog/clone_hold.h"
#include "catalog/roots.h"
#include "compaction/fetch_values.h"
#include "table/blob_format.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kKeys = 40;

// One run of the command, in a process of its own and into a store of its own.
class Cloning {
 public:
  Cloning(TestCluster& cluster, When when) : cluster_(cluster) {
    const Executor::Enter enter(process_.executor());
    const CloneTarget target{[this] { return to_.get(); }, [this] { return copier_.get(); }};
    done_ = Start(process_.executor().tasks(),
                  Clone(*from_, when, target, {kId, "another secret"},
                        {&process_.AddExecutor(), &process_.AddExecutor()}));
  }
  ~Cloning() { process_.Crash(); }

  Process& process() { return process_; }
  SimStore& store() { return store_; }
  Result<CloneReport> Finish() { return Pending(cluster_, *std::move(done_)).get(); }

  // The newest row of each key, however late, from a store in which `varve verify` finds no fault.
  Rows Contents() {
    const std::unique_ptr<Store> store = store_.Connect(cluster_.outside());
    const Result<VerifyReport> verified = Await(Verify(*store));
    EXPECT_TRUE(verified.ok() && verified->damaged.empty());
    const OfflineStorage storage(*store, kId, cluster_.cluster_id());
    const Root root = *Await(LoadRoot(*store, kId, 1, kId));
    const Checkpoint checkpoint(storage.get(),
                                *Await(LoadManifest(storage.get(), root.checkpoint)));
    Rows rows;
    for (auto cursor = NewStateCursor(checkpoint, Timestamp::Max(), false);; cursor->NextKey()) {
      if (cursor->waiting() && !Await(cursor->Load()).ok()) return {"a table is unreadable"};
      if (cursor->done()) return rows;
      const RowView& row = cursor->row();
      std::string value(row.body());
      if (IsPointer(row.kind)) {
        const BlobPointer pointer = *DecodeBlobPointer(value);
        value = *Await(FetchValues(storage.get(), {&pointer, 1})).front();
      }
      rows.push_back(fmt::format("{}={}", row.key, value));
    }
  }

 private:
  static constexpr ClusterId kId{0xc10e};

  template <typename T>
  T Await(Task<T> task) {
    return Pending(cluster_, Start(cluster_.outside().executor().tasks(), std::move(task))).get();
  }

  TestCluster& cluster_;
  Process& process_ = cluster_.world().AddProcess("clone");
  SimStore store_{cluster_.world()};
  std::unique_ptr<Store> from_ = cluster_.store().Connect(process_);
  std::unique_ptr<Store> to_ = store_.Connect(process_);
  std::unique_ptr<Copier> copier_ = NewStreamingCopier(*from_, *to_);
  std::optional<Future<Result<CloneReport>>> done_;
};

// Small values, large values and deletes.
Timestamp Churn(TestCluster& cluster, int writes) {
  Random& random = cluster.world().random();
  Timestamp last;
  for (int i = 0; i < writes; ++i) {
    const std::string key = Shipment(random.Between(0, kKeys));
    const char fill = static_cast<char>('a' + random.Between(0, 25));
    Commit commit = Write(OpKind::kPut, key, Large(fill, random.Chance(0.3) ? 5 * kKiB : 100));
    if (random.Chance(0.2)) commit = Write(OpKind::kDel, key);
    last = cluster.leader().Submit(std::move(commit))->ts;
  }
  return last;
}

// Leaves none of the tables that there were in the newest checkpoint.
void ReplaceEverything(TestCluster& cluster) {
  Timestamp last;
  for (int key = 0; key <= kKeys; ++key) last = cluster.Put(Shipment(key), "replaced");
  cluster.MoveHorizonPast(last);
  cluster.Cycle(3);
}

class Clones : public testing::TestWithParam<int> {};

TEST_P(Clones, HaveTheRowsOfTheirInstantWhileLeadersFailAndCollect) {
  TestCluster cluster({.settings = {.retention = 20s, .checkpoint_interval = 300ms},
                       .node = {.storage = {.table_bytes = 2 * kKiB, .runs = 3}},
                       .seed = static_cast<uint64_t>(GetParam()),
                       .like_minio = GetParam() % 2 == 0});
  Random& random = cluster.world().random();
  std::vector<Timestamp> instants;
  for (int round = 0; round < 8; ++round) {
    instants.push_back(Churn(cluster, 30));
    cluster.RunFor(random.Spread(1ms, 500ms));
    instants.push_back(Churn(cluster, 5));
  }
  const When when =
      GetParam() % 3 == 0 ? When::Latest() : When::At(instants[random.Between(0, 15)]);
  cluster.store().conditions().most_latency = 40ms;
  Cloning cloning(cluster, when);
  if (random.Chance(0.5)) cluster.leader().Restart();
  Churn(cluster, 100);
  const Result<CloneReport> report = cloning.Finish();
  ASSERT_EQ(Outcome(report), "OK") << report.error().message;
  EXPECT_GE(report->ts, when == When::Latest() ? instants.back() : when.ts);
  EXPECT_EQ(cloning.Contents(), cluster.Expected(when == When::Latest() ? report->ts : when.ts));
  EXPECT_THAT(cluster.store().Names("manifests/hold-"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Clones, testing::Range(1, 25));

TEST(Clone, OfThePastLeavesOutTheLaterRowsOfATable) {
  TestCluster cluster;
  const Timestamp at = Churn(cluster, 50);
  Churn(cluster, 50);
  cluster.Cycle();
  Cloning cloning(cluster, When::At(at));
  ASSERT_EQ(Outcome(cloning.Finish()), "OK");
  EXPECT_EQ(cloning.Contents(), cluster.Expected(at));
}

TEST(Clone, AtLatestHasAWriteThatNoRecordHasConfirmedYet) {
  TestCluster cluster;
  cluster.Put("k", "acknowledged");
  Cloning cloning(cluster, When::Latest());
  ASSERT_EQ(Outcome(cloning.Finish()), "OK");
  EXPECT_EQ(cloning.Contents(), Rows{"k=acknowledged"});
}

TEST(Clone, OfAStoppedClusterIsRefusedOnlyIfItsLastRecordWrites) {
  for (const bool idled : {true, false}) {
    TestCluster cluster;
    cluster.Put("k", "acknowledged");
    if (idled) cluster.RunFor(1s);
    for (TestNode& node : cluster.nodes()) node.Kill();
    Cloning cloning(cluster, When::Latest());
    const Result<CloneReport> report = cloning.Finish();
    ASSERT_EQ(report.ok(), idled);
    if (idled) {
      EXPECT_EQ(cloning.Contents(), Rows{"k=acknowledged"});
    } else {
      EXPECT_THAT(report.error().message, HasSubstr("Start one of its nodes"));
      EXPECT_THAT(cloning.store().Names(""), IsEmpty());
    }
  }
}

TEST(CloneHold, OutlastsItsLifetimeAndAChangeOfLeaderAndThenTheRoomComesBack) {
  TestCluster cluster;
  const Timestamp at = Churn(cluster, 100);
  cluster.Cycle();
  const std::vector<std::string> tables = cluster.store().Names("tables/");
  Pause slow("clone.source_read");
  Cloning cloning(cluster, When::Latest());
  slow.WaitUntilReached();
  ReplaceEverything(cluster);
  cluster.leader().Restart();
  cluster.RunFor(2 * kHoldLifetime);
  CollectWithoutStragglers(cluster);
  slow.Release();
  ASSERT_EQ(Outcome(cloning.Finish()), "OK");
  for (const std::string& table : tables) WaitUntilCollected(cluster, table);
  EXPECT_EQ(cloning.Contents(), cluster.Expected(at));
}

TEST(CloneHold, OpenBugKeepsTablesThatNoLaterCloneNeeds) {
  TestCluster cluster;
  Churn(cluster, 100);
  cluster.Cycle();
  const std::string table = cluster.store().Names("tables/").at(0);
  const std::unique_ptr<Store> store = cluster.store().Connect(cluster.outside());
  std::deque<CloneHold> holds;
  for (int clone = 0; clone < 3; ++clone) {
    TaskScope scope;
    ASSERT_EQ(Outcome(Pending(cluster, Start(scope, holds.emplace_back(*store).Take())).get()),
              "OK");
    if (holds.size() > 1) holds.pop_front();
    ReplaceEverything(cluster);
    cluster.RunFor(2 * kHoldLifetime);
    CollectWithoutStragglers(cluster);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.store().Read(table).has_value()), "table");
  holds.clear();
  cluster.RunFor(kHoldLifetime);
  WaitUntilCollected(cluster, table);
}

TEST(CloneHold, LapsesOnceItsProcessStopsAndThatThenMakesNothing) {
  TestCluster cluster;
  Churn(cluster, 100);
  cluster.Cycle();
  const std::vector<std::string> tables = cluster.store().Names("tables/");
  Pause slow("clone.source_read");
  Cloning cloning(cluster, When::Latest());
  slow.WaitUntilReached();
  cloning.process().Pause();
  slow.Release();
  ReplaceEverything(cluster);
  for (const std::string& table : tables) WaitUntilCollected(cluster, table);
  EXPECT_THAT(cluster.store().Names("manifests/hold-"), IsEmpty());

  cloning.process().Resume();
  const Result<CloneReport> report = cloning.Finish();
  ASSERT_FALSE(report.ok());
  EXPECT_THAT(report.error().message, HasSubstr("lapsed"));
  EXPECT_THAT(cloning.store().Names(""), IsEmpty());
}

}  // namespace
}  // namespace varve::sim
