// What nodes that share their caches fetch, copy and keep.
#include "base/counter.h"
#include "cache/peers/ring.h"
#include "flow/copy_tuning.h"
#include "tests/cache/shared_cache.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;

TEST_F(SharedCacheTest, ColdNodesThatReadAtOnceCostOneGetForEachUnitAndValue) {
  AddHosts(16);
  for (uint64_t unit = 0; unit < kUnits; ++unit) {
    std::vector<Future<Result<Bytes>>> reads;
    for (size_t host = 0; host < hosts_.size(); ++host) {
      reads.push_back(StartRead(host, Part(table_, unit * kUnit + host * 100, 100)));
      reads.push_back(StartRead(host, Part(blob_, unit * 1000, 1000)));
    }
    for (auto& read : reads) ASSERT_TRUE(box_.Run(std::move(read)).ok());
  }
  EXPECT_EQ(NewGets(), 2 * kUnits);
}

TEST_F(SharedCacheTest, ColdNodesWaitForUnitsThatASlowStoreIsStillGiving) {
  AddHosts(2);
  ExpectTable();
  box_.objects().conditions() = {.least_latency = 500ms, .most_latency = 500ms};
  std::vector<Future<Result<Bytes>>> reads;
  reads.reserve(table_.size / kBlockBytes);
  for (uint64_t block = 0; block < table_.size / kBlockBytes; ++block) {
    reads.push_back(StartRead(block % 2, BlockOf(table_, block)));
  }
  for (auto& read : reads) ASSERT_TRUE(box_.Run(std::move(read)).ok());
  EXPECT_LE(NewGets(), kUnits + 4) << "but for two blocks at each home";
}

TEST_F(SharedCacheTest, NodesStockTheirDisksWithNoReader) {
  AddHosts(4, kGiB, {table_});
  EXPECT_EQ(NewGets(), kUnits);
  for (const Host& host : hosts_) EXPECT_EQ(host.cache->disk_bytes(), table_.size);
}

TEST_F(SharedCacheTest, TablesThatFitAreCopiedToEachNodeThatReadsThem) {
  AddHosts(4);
  ReadTable(0);
  EXPECT_EQ(NewGets(), kUnits);
  EXPECT_EQ(hosts_[0].cache->disk_bytes(), table_.size);
}

TEST_F(SharedCacheTest, DisksAddUpForTablesThatFitOnNone) {
  AddHosts(8, table_.size / 2);
  ExpectTable();
  for (size_t host = 0; host < 3 * hosts_.size(); ++host) ReadTable(host % hosts_.size());
  EXPECT_EQ(NewGets(), kUnits);
}

TEST_F(SharedCacheTest, OnlyAHotValueIsKeptAwayFromItsHome) {
  AddHosts(4);
  const Piece value = Part(blob_, 0, 5000);
  for (const uint64_t copies : {1, 4}) {
    uint64_t held = 0;
    for (size_t host = 0; host < hosts_.size(); ++host) Read(host, value);
    for (const Host& host : hosts_) held += host.cache->disk_bytes();
    EXPECT_EQ(held, copies * value.size);
  }
}

TEST_F(SharedCacheTest, NodeThatJoinsWarmPeersNeedsNoStore) {
  AddHosts(4);
  ReadTable(0);
  NewGets();
  AddHosts(1);
  ReadTable(4);
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, PrefetchFillsEveryDiskFromOneCopyAndTheWriterKeepsItsOwn) {
  AddHosts(4);
  hosts_[0].cache->Keep(table_.object, ContentOf(table_));
  for (const Host& host : hosts_) {
    host.process->executor().Post(
        [&] { Executor::Current().tasks().Spawn(host.cache->Prefetch({table_})); });
  }
  box_.RunFor(1s);
  EXPECT_LT(NewGets(), kUnits);
  for (const Host& host : hosts_) EXPECT_EQ(host.cache->disk_bytes(), table_.size);
}

TEST_F(SharedCacheTest, AnnouncedTableIsCopiedAtThePaceAndTheStoreServesItOnce) {
  unit_bytes_ = kMiB;
  AddHosts(4);
  SetLeader(0);
  const Piece table = WholeObject(3, CopyTuning().bytes_per_second);
  const Bytes bytes = ContentOf(table);
  box_.objects().Write(NameOf(table), bytes);
  hosts_[0].cache->Keep(table.object, bytes);
  hosts_[0].cache->Announce(table.object, table.size);
  box_.RunFor(500ms);
  EXPECT_LE(hosts_[1].cache->disk_bytes(), table.size / 2);
  box_.RunFor(1s);
  for (const Host& host : hosts_) EXPECT_EQ(host.cache->disk_bytes(), table.size);
  EXPECT_LE(NewGets(), table.size / (128 * kKiB));
  EXPECT_EQ(*box_.Run(hosts_[1].cache->ReadStored(table, Lane::kBulk)), bytes);
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, LeaderStillCopiesThroughTheNarrowestWindow) {
  tuning_.least_copies = tuning_.usual_copies = tuning_.most_copies = 1;
  AddHosts(4);
  SetLeader(0);
  hosts_[0].process->executor().Post(
      [&] { TaskScope().Spawn(hosts_[0].cache->Prefetch({table_})); });
  box_.RunFor(5s);
  EXPECT_EQ(hosts_[0].cache->disk_bytes(), table_.size);
}

TEST_F(SharedCacheTest, CopiesGoOnAfterAPickupGivesUp) {
  AddHosts(2);
  hosts_[0].process->executor().Post(
      [&] { TaskScope().Spawn(hosts_[0].cache->Prefetch({table_})); });
  box_.RunFor(1s);
  EXPECT_EQ(hosts_[0].cache->disk_bytes(), table_.size);
}

TEST_F(SharedCacheTest, ReplacedTableLeavesTheDisksOnceNobodyCanBeReadingIt) {
  const Piece kept = WholeObject(3, kUnit);
  box_.objects().Write(NameOf(kept), ContentOf(kept));
  AddHosts(2, kGiB, {table_, kept});
  for (const Host& host : hosts_) host.cache->ExpectTables({kept});
  box_.RunFor(9s);
  for (const Host& host : hosts_) EXPECT_EQ(host.cache->disk_bytes(), table_.size + kept.size);
  box_.RunFor(2s);
  for (const Host& host : hosts_) EXPECT_EQ(host.cache->disk_bytes(), kept.size);
}

TEST_F(SharedCacheTest, UnitsTrickleWhileAStartingNodeReplaysTheLog) {
  unit_bytes_ = kMiB;
  AddHosts(1);
  const Piece table = WholeObject(3, 8 * kMiB);
  box_.objects().Write(NameOf(table), ContentOf(table));
  Cache& cache = *hosts_[0].cache;
  cache.MeetAt("n0");
  std::vector<Future<Result<Bytes>>> reads;
  for (uint64_t unit = 0; unit < 8; ++unit) {
    std::ignore = RunOn(hosts_[0].process->executor(), [&] { return cache.FindRecord("log/1"); });
    reads.push_back(StartRead(0, Part(table, unit * kMiB, 100)));
    box_.RunFor(100ms);
  }
  EXPECT_LE(cache.disk_bytes(), 3 * kMiB);
  box_.RunFor(700ms);
  for (auto& read : reads) EXPECT_TRUE(read.ready() && read.Take().ok());
}

TEST_F(SharedCacheTest, AnOwnerWhoseRangesDoNotFitDoesNotFetchAUnitForEachMiss) {
  // An even share would fit, but all of the table is in one range.
  AddHosts(3, 40 * kUnit);
  const std::vector<OwnedRange> ranges = {{"", 1},  {"b", 1}, {"c", 1},
                                          {"d", 1}, {"e", 1}, {"f", 1}};
  for (const Host& host : hosts_) host.cache->SetRanges(ranges, {{table_.object, "a", "aa"}});
  ExpectTable();
  const std::string owner = hosts_[0].cache->ListOwners().ranges.at(0).owner;
  const auto host = static_cast<size_t>(std::ranges::find(names_, owner) - names_.begin());
  box_.RunFor(30s);
  ReadTable(host);

  const Counter& fetched = **std::ranges::find(Counter::All(), "cache_store_bytes", &Counter::name);
  const uint64_t before = fetched.total();
  ReadTable(host);
  EXPECT_LT(fetched.total() - before, 4 * kUnit);
}

TEST_F(SharedCacheTest, RangesThatBeginWhileNodesStockComeBeforeWhatTheyHadQueued) {
  std::vector<Piece> tables;
  std::vector<OwnedRange> ranges;
  std::vector<TableKeys> spans;
  for (char key = 'a'; key <= 'f'; ++key) {
    const Piece& table = tables.emplace_back(WholeObject(key, kUnits * kUnit));
    box_.objects().Write(NameOf(table), ContentOf(table));
    ranges.push_back({key == 'a' ? "" : std::string{key}, 1});
    spans.push_back({table.object, {key}, {key, key}});
  }
  tuning_.cold_home_bytes = 4 * kUnit;
  auto& store = box_.objects().conditions();
  store.least_latency = store.most_latency = 500ms;
  AddHosts(3, 4 * kUnits * kUnit, tables);
  store.least_latency = store.most_latency = 20ms;
  for (const Host& host : hosts_) host.cache->SetRanges(ranges, spans);
  box_.RunFor(6s);

  const OwnerList owners = hosts_[0].cache->ListOwners();
  for (size_t range = 0; range < tables.size(); ++range) {
    const auto host = std::ranges::find(names_, owners.ranges.at(range).owner) - names_.begin();
    EXPECT_EQ(std::ranges::count(hosts_[host].disk->List(), tables[range].object, &Piece::object),
              kUnits);
  }
}

// The last of two homes is still cold, since its store hangs.
class StragglerTest : public SharedCacheTest {
 protected:
  StragglerTest() {
    unit_bytes_ = kMiB;
    box_.objects().Write(NameOf(large_), ContentOf(large_));
    AddHosts(2, kGiB, {large_});
  }

  const Piece large_ = WholeObject(3, 96 * kMiB);
  const SimStore::Trap hung_{box_.objects(), {.process = "n1"}, Fate::kHold};
};

TEST_F(StragglerTest, ReadersElsewhereGetTheirOwnBlocks) {
  const Instant began = Now();
  for (uint64_t unit = 0; unit < 8; ++unit) Read(0, Part(large_, unit * kMiB, 100));
  EXPECT_LT(Now() - began, 200ms);
}

TEST_F(SharedCacheTest, NodeThatPassesOverALiveHomeMakesNoOtherFetchItsUnits) {
  AddHosts(3);
  network_.Block("n0", "n1");
  ReadTable(0);
  Ring ring("n2");
  for (const char* peer : {"n0", "n1"}) ring.SetPresent(peer, true);
  for (uint64_t offset = 0; offset < table_.size; offset += kUnit) {
    const Piece unit = Part(table_, offset, kUnit);
    EXPECT_EQ(hosts_[2].disk->Contains(unit), ring.Place(unit).home);
  }
}

TEST_F(SharedCacheTest, LeaderIsNobodysHome) {
  AddHosts(4);
  SetLeader(0);
  for (size_t host = 0; host < hosts_.size(); ++host) {
    for (uint64_t value = 0; value < 10; ++value) Read(host, Part(blob_, host * 100 + value, 10));
  }
  EXPECT_EQ(hosts_[0].cache->disk_bytes(), 0);
}

TEST_F(SharedCacheTest, ColdLeaderIsNotStockedBeforeItHoldsAsMuchAsAHome) {
  tuning_.cold_home_bytes = kUnit;
  tuning_.stock_after = 3s;
  box_.objects().conditions() = {.least_latency = 500ms, .most_latency = 500ms};
  AddHosts(4, kGiB, {table_});
  SetLeader(0);
  const Cache& leader = *hosts_[0].cache;
  for (int look = 0; look < 1000 && !leader.stocked(); ++look) box_.RunFor(10ms);
  EXPECT_TRUE(leader.stocked());
  EXPECT_GE(leader.disk_bytes(), table_.size / 3);
}

TEST_F(SharedCacheTest, ChangeOfLeaderCostsNoGet) {
  AddHosts(6);
  for (size_t leader = 0; leader < 2; ++leader) {
    SetLeader(leader);
    for (uint64_t value = 0; value < 100; ++value) Read(2 + leader, Part(blob_, value * 10, 10));
    EXPECT_LE(NewGets(), leader == 0 ? 100 : 10) << "only where both ranked first and second";
  }
}

TEST_F(SharedCacheTest, ScanUsesWhatPeersHoldAndFillsNothing) {
  AddHosts(4);
  const auto scan = [&] { return box_.Run(hosts_[1].cache->ReadStored(table_, Lane::kBulk)); };
  EXPECT_EQ(*scan(), ContentOf(table_));
  EXPECT_EQ(NewGets(), 1);
  ReadTable(0);
  EXPECT_EQ(NewGets(), kUnits);
  EXPECT_EQ(*scan(), ContentOf(table_));
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, LeaderTakesNothingFromPeersToCompact) {
  AddHosts(4);
  SetLeader(0);
  ReadTable(1);
  EXPECT_EQ(NewGets(), kUnits);
  EXPECT_EQ(*box_.Run(hosts_[0].cache->ReadStored(table_, Lane::kClient)), ContentOf(table_));
  EXPECT_EQ(NewGets(), 0);
  EXPECT_EQ(*box_.Run(hosts_[0].cache->ReadStored(table_, Lane::kBulk)), ContentOf(table_));
  EXPECT_EQ(NewGets(), 1);
}

TEST_F(SharedCacheTest, NodeThatSparesItsLinksTakesOnlyLargePiecesFromTheStore) {
  AddHosts(4);
  SetLeader(0);
  const Piece small = Part(blob_, 0, 1000);
  const Piece large = Part(blob_, 1000, 100'000);
  Read(1, small);
  Read(1, large);
  EXPECT_EQ(NewGets(), 2);
  hosts_[0].process->executor().Post([&] { hosts_[0].cache->SparePeerLinks(); });
  Read(0, small);
  EXPECT_EQ(NewGets(), 0);
  Read(0, large);
  EXPECT_EQ(NewGets(), 1);
  box_.RunFor(3s);
  Read(0, large);
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, NodeThatSparesItsLinksStillKeepsAHotValue) {
  AddHosts(4);
  SetLeader(0);
  hosts_[0].process->executor().Post([&] { hosts_[0].cache->SparePeerLinks(); });
  for (int i = 0; i < 10; ++i) Read(0, Part(blob_, 0, 100'000));
  EXPECT_EQ(NewGets(), 2);
}

}  // namespace
}  // namespace varve
