// Stores that a release before 0.2.0 may have restored, and then served (G3).
#include <gtest/gtest-spi.h>

#include "base/envelope.h"
#include "catalog/format2.h"
#include "table/table_builder.h"
#include "tests/migration/old_cluster.h"

namespace varve::sim {
namespace {

constexpr Timestamp kBackup = World::kGenesis - 10min;
constexpr Timestamp kFirstWrite = World::kGenesis - 1min;

class ServedRestore : public testing::Test {
 protected:
  // One table, which a compaction has made of the restored row and two later ones. Only reading it
  // shows when the first of those was written.
  TestNode& Upgrade(Timestamp horizon, std::vector<format2::Pin> pins = {},
                    bool made_by_0_2 = false) {
    cluster_.WriteCheckpoint();
    const ClusterId id = cluster_.cluster_id();
    const Storage storage{.cluster = id};
    TableBuilder builder(storage, {World::kGenesis, 1});
    builder.Add({"k", kFirstWrite + 1s, RowKind::kInline, "second"});
    builder.Add({"k", kFirstWrite, RowKind::kInline, "first"});
    if (!backup_was_empty_) builder.Add({"k", kBackup - 1s, RowKind::kInline, "restored"});
    const BuiltTable built = std::move(builder).Finish();
    const TableInfo& table = built.info;
    cluster_.store().Write(ObjectName(ObjectKind::kTable, table.id), built.bytes);

    const std::string name = ManifestName({CheckpointId{1}, 1});
    auto manifest =
        *Unseal<format2::Manifest>(id, name, cluster_.store().Read(name).value_or(Bytes()));
    manifest.cut.state.horizon = horizon;
    manifest.cut.state.pins = std::move(pins);
    manifest.row_runs = {{.tables = {{table.id, table.size, table.root_size, "k", "k",
                                      table.oldest_ts, table.newest_ts, table.rows}}}};
    cluster_.store().Write(name, Seal(id, name, manifest, 1));
    if (!made_by_0_2) MakeItTheFirstReleases();
    return cluster_.AddNode();
  }

  // Release 0.1.0 sealed the id under version 1, and left it out of the names of roots.
  void MakeItTheFirstReleases() {
    const ClusterId id = cluster_.cluster_id();
    auto& store = cluster_.store();
    store.Write(std::string(kIdentityName),
                Seal({}, kIdentityName, format2::Identity{id, "secret"}, 1));
    const std::string owned = RootName(2, id);
    const auto root = *Unseal<format2::Root>(id, owned, store.Read(owned).value_or(Bytes()));
    store.Remove(owned);
    store.Write(RootName(2), Seal(id, RootName(2), root, 2));
  }

  OldCluster cluster_;
  bool backup_was_empty_ = false;
};

TEST_F(ServedRestore, RefusesFromItsHorizonToItsFirstWriteAndNoMore) {
  TestNode& node = Upgrade(kBackup + 1min);
  for (int round = 0; round < 2; ++round) {
    for (const Timestamp lost : {kBackup + 1min, kBackup + 5min, kFirstWrite - 1us}) {
      EXPECT_EQ(node.Get("k", lost), "TOOOLD");
    }
    EXPECT_EQ(node.Get("k", kFirstWrite), "first");
    EXPECT_EQ(node.Get("k", kFirstWrite + 2s), "second");
    cluster_.Cycle();
    node.Restart();
  }
}

TEST_F(ServedRestore, RefusesItsLostTimeIfTheBackupWasEmpty) {
  backup_was_empty_ = true;
  TestNode& node = Upgrade(kBackup + 1min);
  EXPECT_EQ(node.Get("k", kBackup + 5min), "TOOOLD");
  EXPECT_EQ(node.Get("k", kFirstWrite), "first");
}

// A store that was never restored, and took no write for a while, holds the same objects.
TEST_F(ServedRestore, OpenBugIsSuspectedOfAStoreThatWasOnlyQuiet) {
  const std::string found = Upgrade(kBackup + 1min).Get("k", kBackup + 5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, "restored"), "TOOOLD");
}

TEST_F(ServedRestore, SoonHasAHorizonThatCanBeRead) {
  TestNode& node = Upgrade(kBackup + 1min);
  cluster_.Cycle();
  EXPECT_EQ(node.Get("k", node.view()->horizon()), "first");
}

TEST_F(ServedRestore, RefusesNothingIfALaterReleaseMadeTheStore) {
  TestNode& node = Upgrade(kBackup + 1min, {}, /*made_by_0_2=*/true);
  EXPECT_EQ(node.Get("k", kBackup + 1min), "restored");
}

TEST_F(ServedRestore, RefusesNothingIfAPinShowsThatItWasRunning) {
  const Timestamp pinned = kBackup + 1min;
  TestNode& node = Upgrade(pinned, {{(pinned + 5ms).value, pinned, World::kGenesis + 1h}});
  EXPECT_EQ(node.Get("k", pinned), "restored");
  EXPECT_EQ(node.Get("k", kFirstWrite - 1us), "restored");
}

TEST_F(ServedRestore, TakesNoPinOfThePastForSuchASign) {
  const Timestamp pinned = kBackup + 1min;
  TestNode& node = Upgrade(pinned, {{kFirstWrite.value, pinned, World::kGenesis + 1h}});
  EXPECT_EQ(node.Get("k", pinned), "TOOOLD");
}

TEST_F(ServedRestore, HidesNoRowIfItStillHasAllItsWrites) {
  TestNode& node = Upgrade(kBackup - 1min);
  EXPECT_EQ(node.Get("k", kBackup - 30s), "TOOOLD");
  EXPECT_EQ(node.Get("k", kBackup - 1s), "restored");
  EXPECT_EQ(node.Get("k", kBackup + 5min), "restored");
}

}  // namespace
}  // namespace varve::sim
