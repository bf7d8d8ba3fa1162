#include <deque>

#include <gmock/gmock.h>

#include "base/codec.h"
#include "cache/copy_pace.h"
#include "cache/copy_window.h"
#include "cache/shared/messages.h"
#include "cache/shared/ring.h"
#include "sim/world/sandbox.h"
#include "sim/world/sim_disk.h"
#include "sim/world/sim_network.h"
#include "tests/cache/pieces.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;
using sim::StoreOp;

constexpr uint64_t kUnit = 16 * kKiB;
constexpr uint64_t kUnits = 64;

// Caches with no memory, in one simulated network.
class SharedCacheTest : public testing::Test {
 protected:
  struct Host {
    sim::Process* process = nullptr;
    std::unique_ptr<Store> store;
    std::unique_ptr<Transport> transport;
    sim::SimDisk* disk = nullptr;
    std::unique_ptr<Cache> cache;
  };

  SharedCacheTest() {
    box_.objects().Write(NameOf(table_), ContentOf(table_));
    box_.objects().Write(NameOf(blob_), ContentOf(blob_));
  }
  void TearDown() override {
    for (const Host& host : hosts_) host.process->Crash();
  }

  void AddHosts(size_t count, uint64_t disk_bytes = kGiB, const std::vector<Piece>& tables = {}) {
    while (count-- > 0) {
      const std::string& name = names_.emplace_back(fmt::format("n{}", hosts_.size()));
      Host& host = hosts_.emplace_back(&box_.world().AddProcess(name));
      host.store = box_.objects().Connect(*host.process);
      host.transport = network_.Listen(*host.process);
      auto disk = disk_bytes > 0 ? std::make_unique<sim::SimDisk>(disk_bytes) : nullptr;
      host.disk = disk.get();
      host.cache = Cache::Over(*host.store, kCluster,
                               {.memory_bytes = 0,
                                .disk_unit_bytes = unit_bytes_,
                                .peers = {host.transport.get(), &host.process->executor(), name}},
                               std::move(disk));
      host.cache->ExpectTables(tables);
    }
    for (const Host& host : hosts_) host.cache->SetMembers(names_, {});
    box_.RunFor(2s);
  }
  void SetLeader(size_t leader) {
    for (const Host& host : hosts_) host.cache->SetMembers(names_, names_[leader]);
  }
  void ExpectTable() {
    for (const Host& host : hosts_) host.cache->ExpectTables({table_});
  }

  Future<Result<Bytes>> StartRead(size_t host, const Piece& piece) {
    return RunOn(hosts_[host].process->executor(),
                 [&cache = *hosts_[host].cache, piece] { return FindOrLoad(cache, piece); });
  }
  void Read(size_t host, const Piece& piece) {
    const Result<Bytes> bytes = box_.Run(StartRead(host, piece));
    EXPECT_TRUE(bytes.ok() && *bytes == ContentOf(piece));
  }
  // Reads a block of each unit, and gives the time that it took.
  Duration ReadTable(size_t host) {
    const Instant began = Now();
    for (uint64_t unit = 0; unit < kUnits; ++unit) Read(host, Part(table_, unit * kUnit, 100));
    return Elapsed(began, Now());
  }
  // The gets that the store has seen since the last call.
  uint64_t NewGets() {
    box_.RunFor(100ms);
    const uint64_t gets = box_.objects().requests(StoreOp::kGet);
    return gets - std::exchange(gets_, gets);
  }

  sim::Sandbox box_;
  sim::SimNetwork network_{box_.world()};
  const Piece table_ = WholeObject(1, kUnits* kUnit);
  const Piece blob_ = WholeObject(2, kUnits* kUnit, ObjectKind::kBlob);
  std::vector<std::string> names_;
  std::deque<Host> hosts_;
  uint64_t gets_ = 0;
  uint64_t unit_bytes_ = kUnit;
};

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
  const Piece table = WholeObject(3, CopyPace::kUsualBytesPerSecond);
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

TEST_F(SharedCacheTest, SilentPeerCostsOneShortWaitAndIsUsedAgainWhenItAnswers) {
  AddHosts(2);
  hosts_[1].process->Pause();
  EXPECT_LT(ReadTable(0), 700ms);
  EXPECT_EQ(NewGets(), kUnits);
  hosts_[1].process->Resume();
  box_.RunFor(5s);
  for (uint64_t value = 0; value < 20; ++value) Read(0, Part(blob_, value * 10, 10));
  EXPECT_GT(hosts_[1].cache->disk_bytes(), 0);
}

TEST_F(SharedCacheTest, BusyPeerThatFallsSilentCostsAShortWaitWheneverItDoes) {
  AddHosts(2);
  box_.objects().conditions() = {.least_latency = 150ms, .most_latency = 150ms};
  uint64_t value = 0;
  for (Duration busy = 200ms; busy < 400ms; busy += 10ms) {
    std::vector<Future<Result<Bytes>>> reads;
    for (const Instant end = Now() + busy; Now() < end; box_.RunFor(5ms)) {
      reads.push_back(StartRead(0, Part(blob_, ++value, 10)));
    }
    hosts_[1].process->Pause();
    const Instant paused_at = Now();
    for (auto& read : reads) ASSERT_TRUE(box_.Run(std::move(read)).ok());
    EXPECT_LT(Now() - paused_at, 310ms + 150ms) << "and then the store's time";
    hosts_[1].process->Resume();
    box_.RunFor(5s);
  }
}

TEST_F(SharedCacheTest, PeerWithNoDiskIsSkippedAlikeByAll) {
  AddHosts(3);
  AddHosts(1, /*disk_bytes=*/0);
  for (size_t host = 0; host < 3; ++host) ReadTable(host);
  EXPECT_EQ(NewGets(), kUnits);
}

TEST_F(SharedCacheTest, HomeThatCannotReachTheStoreCostsNoAnswer) {
  AddHosts(2);
  for (const Fate fate : {Fate::kFail, Fate::kHold}) {
    const SimStore::Trap trap(box_.objects(), {.process = "n1"}, fate);
    ReadTable(0);
    EXPECT_FALSE(trap.caught().empty());
  }
  for (uint64_t value = 0; value < 20; ++value) {
    Read(0, Part(blob_, value * 10, 10));
    box_.RunFor(100ms);
  }
  const uint64_t held = hosts_[1].cache->disk_bytes();
  for (uint64_t value = 20; value < 40; ++value) Read(0, Part(blob_, value * 10, 10));
  EXPECT_GT(hosts_[1].cache->disk_bytes(), held) << "it is a home again";
}

// As one is after a partition: its gets hang on old connections, but it answers pings.
TEST_F(SharedCacheTest, HomeWithAStuckUnitCostsEachReadAMoment) {
  AddHosts(2);
  const SimStore::Trap hung(box_.objects(), {.process = "n1"}, Fate::kHold);
  for (uint64_t unit = 0; unit < 16; ++unit) {
    const Instant began = Now();
    Read(0, Part(table_, unit * kUnit, 100));
    EXPECT_LT(Now() - began, 200ms);
  }
  EXPECT_FALSE(hung.caught().empty());
}

// The second of two nodes has a narrow link, on which it still answers pings in time.
class SlowPeerTest : public SharedCacheTest {
 protected:
  SlowPeerTest() {
    unit_bytes_ = kMiB;
    box_.objects().Write(NameOf(large_), ContentOf(large_));
    AddHosts(2);
    ring_.SetPresent("n1", true);
  }

  // Gives n1 the object's pieces whose home is n0, or else its own, and narrows its link.
  std::vector<Piece> HeldBySlowPeer(const Piece& object, uint64_t size, bool home_is_reader) {
    std::vector<Piece> units;
    for (uint64_t offset = 0; offset < object.size; offset += size) {
      const Piece unit = Part(object, offset, size);
      if (ring_.Place(unit).home != home_is_reader) continue;
      hosts_[1].disk->Add(unit, ContentOf(unit));
      units.push_back(unit);
    }
    EXPECT_GE(units.size(), 4);
    network_.NarrowOutOf("n1", 1 * kMiB);
    return units;
  }
  // Reads one after another, as the rounds of a request do, and gives the time that it took.
  Duration ReadInRounds(const std::vector<Piece>& pieces) {
    const Instant began = Now();
    for (const Piece& piece : pieces) {
      const Result<Bytes> bytes = box_.Run(RunOn(hosts_[0].process->executor(), [&] {
        return hosts_[0].cache->ReadStored(piece, Lane::kClient);
      }));
      EXPECT_TRUE(bytes.ok() && *bytes == ContentOf(piece));
    }
    return Elapsed(began, Now());
  }
  // Its disk answers nobody, so each question gets nothing after a quarter of a second.
  void StallPeer() { hosts_[1].disk->Stall(); }

  const Piece large_ = WholeObject(3, 16 * kMiB);
  Ring ring_{"n0"};
};

TEST_F(SlowPeerTest, HomeDoesNotWaitForEverySliceFromAFormerHome) {
  const Piece unit = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/true).front();
  const Instant began = Now();
  Read(0, Part(large_, unit.offset, 100));
  EXPECT_LT(Now() - began, 300ms);
  EXPECT_EQ(NewGets(), 1);
  EXPECT_TRUE(hosts_[0].disk->Contains(unit));
}

TEST_F(SlowPeerTest, RoundsOfValuesWaitOnceForAFormerHome) {
  const std::vector<Piece> values = HeldBySlowPeer(blob_, kUnit, /*home_is_reader=*/true);
  StallPeer();
  EXPECT_LT(ReadInRounds(values), 1500ms);
}

TEST_F(SlowPeerTest, RoundsOfValuesWaitOnceForTheirHome) {
  const std::vector<Piece> values = HeldBySlowPeer(blob_, kUnit, /*home_is_reader=*/false);
  StallPeer();
  EXPECT_LT(ReadInRounds(values), 1500ms);
}

TEST_F(SlowPeerTest, RoundsOfAScanWaitOnce) {
  const std::vector<Piece> units = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false);
  StallPeer();
  EXPECT_LT(ReadInRounds(units), 700ms);
}

TEST_F(SlowPeerTest, StillServesWhileTheStoreFails) {
  const Piece unit = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false).front();
  const SimStore::Trap failing(box_.objects(), {.process = "n0"}, Fate::kFail);
  EXPECT_GT(ReadInRounds({Part(large_, unit.offset, 190 * kKiB)}), 170ms);
}

TEST_F(SlowPeerTest, SparesTheStoreAgainAsSoonAsItIsFast) {
  const std::vector<Piece> units = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false);
  ReadInRounds({units.front()});
  network_.Widen();
  box_.RunFor(1500ms);
  NewGets();
  ReadInRounds(units);
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, LeaderAsksNothingOfLateHomesForAWhile) {
  AddHosts(4);
  SetLeader(0);
  const auto read_values = [this](size_t host) {
    const Instant began = Now();
    for (uint64_t value = 0; value < 50; ++value) Read(host, Part(blob_, value * 10, 10));
    return Elapsed(began, Now());
  };
  read_values(1);
  for (size_t host = 1; host < hosts_.size(); ++host) hosts_[host].disk->Stall();
  EXPECT_LT(read_values(0), 3 * 150ms + 50 * 3ms) << "a head start for each, and the store's time";
}

TEST_F(SharedCacheTest, SlowHomeHoldsUpOnlyTheCopiesOfItsOwnUnits) {
  AddHosts(8);
  hosts_[1].disk->Stall();
  hosts_[0].process->executor().Post(
      [this] { Executor::Current().tasks().Spawn(hosts_[0].cache->Prefetch({table_})); });
  box_.RunFor(200ms);
  EXPECT_GT(hosts_[0].cache->disk_bytes(), kUnits * kUnit * 3 / 4);
}

TEST_F(SharedCacheTest, HomeWithAStalledDiskCostsAMoment) {
  AddHosts(2);
  ReadTable(1);
  hosts_[1].disk->Stall();
  EXPECT_LT(ReadTable(0), kUnits * 250ms);
}

TEST_F(SharedCacheTest, DamageAtAPeerCostsNoAnswerAndIsMended) {
  AddHosts(2);
  ReadTable(1);
  NewGets();
  for (const Host& host : hosts_) host.disk->Damage();
  for (int round = 0; round < 3; ++round) ReadTable(0);
  NewGets();
  ReadTable(0);
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(SharedCacheTest, OnlyTheStoreSaysThatAnObjectIsMissing) {
  AddHosts(4);
  const Piece block = BlockOf(WholeObject(9, kUnit), 0);
  for (size_t host = 0; host < hosts_.size(); ++host) {
    const SimStore::Trap own(box_.objects(), {.process = names_[host]}, Fate::kNormal);
    EXPECT_TRUE(box_.Run(StartRead(host, block)).Is(ErrorCode::kNotFound));
    EXPECT_FALSE(own.caught().empty());
  }
}

// A peer that says what a test tells it to.
class StrangePeerTest : public SharedCacheTest {
 protected:
  StrangePeerTest() { AddHosts(1); }

  // Whether the host keeps the link after these requests, and gives nothing for any.
  bool Tolerates(const std::vector<Bytes>& requests) {
    bool open = true;
    link_ = transport_->Dial("n0", PeerService::kCache);
    link_->Start({[](const Bytes& reply) { EXPECT_FALSE(Decode<PieceReply>(reply)->bytes); },
                  [&open] { open = false; }});
    for (const Bytes& request : requests) link_->Send(request);
    box_.RunFor(2s);
    link_.reset();
    return open;
  }
  static Bytes Request(const Piece& piece, Want want = Want::kPiece) {
    return Encode(PieceRequest{1, {want, piece}});
  }

  std::unique_ptr<Transport> transport_ = network_.Listen(box_.process());
  std::unique_ptr<Link> link_;
};

TEST_F(StrangePeerTest, ImpossiblePiecesGetNothingAndCostNoGet) {
  EXPECT_TRUE(Tolerates({Request(Part(table_, 0, 0)), Request(Part(table_, table_.size, 1)),
                         Request(Part(table_, UINT64_MAX, 2)), Request(Part(table_, kUnit - 1, 2)),
                         Request(table_), Request(BlockOf(blob_, 0), Want::kUnit),
                         Request(Part(WholeObject(3, UINT64_MAX), 0, 0), Want::kNewTable)}));
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(StrangePeerTest, NothingButTheLogIsServedByName) {
  for (const char* name : {"cluster", "log/../cluster", ""}) {
    EXPECT_TRUE(Tolerates({Encode(PieceRequest{1, {Want::kRecord, {}, name}})}));
  }
  EXPECT_EQ(NewGets(), 0);
}

TEST_F(StrangePeerTest, MalformedHugeOrEndlessRequestsCostTheLink) {
  EXPECT_FALSE(Tolerates({Bytes::Copy("nonsense")}));
  EXPECT_FALSE(Tolerates({Request(WholeObject(3, kGiB, ObjectKind::kBlob))}));
  box_.objects().SetStalled(true);
  EXPECT_FALSE(Tolerates(std::vector(3 * kMaxAwaitedRequests, Request(Part(blob_, 0, 1)))));
  EXPECT_FALSE(Tolerates(std::vector(100, Request(blob_))));
}

TEST_F(StrangePeerTest, RepliesOfTheWrongSizeCostNoAnswer) {
  int asked = 0;
  transport_->OnAccept(PeerService::kCache, [&](std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->Start({[&](const Bytes& request) {
                    ++asked;
                    link_->Send(Encode(PieceReply{Decode<PieceRequest>(request)->id, Bytes()}));
                  },
                  [] {}});
  });
  hosts_[0].cache->SetMembers({"n0", "test"}, {});
  ReadTable(0);
  EXPECT_GT(asked, 0);
}

TEST_F(StrangePeerTest, ReplyOverItsLimitCostsTheLink) {
  bool dropped = false;
  transport_->OnAccept(PeerService::kCache, [&](std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->Start({[&](const Bytes& message) {
                    const PieceRequest request = *Decode<PieceRequest>(message);
                    const Bytes bytes(std::string(request.question.most_bytes() + 1, 0));
                    link_->Send(Encode(PieceReply{request.id, bytes}));
                  },
                  [&] { dropped = true; }});
  });
  hosts_[0].cache->MeetAt("test");
  box_.RunFor(50ms);
  EXPECT_TRUE(dropped);
}

TEST(CopyWindow, ShrinksWhileSlicesAreLateButNotWithALongBacklog) {
  CopyWindow window;
  const auto size_after = [&](const std::string& peer, Duration wait, bool full = true) {
    for (int slice = 0; slice < 5000; ++slice) window.Record(peer, wait, full);
    return window.Size(0);
  };
  EXPECT_EQ(size_after("near", 1ms), 16);
  EXPECT_EQ(size_after("far", 30ms), 16) << "that peer is merely distant";
  EXPECT_EQ(size_after("near", 30ms), 2);
  EXPECT_EQ(window.Size(10 * kGiB), 16);
  EXPECT_EQ(size_after("near", 5ms), 16);
  EXPECT_LE(size_after("near", 5ms, /*full=*/false), 4);
}

TEST(Ring, SpreadsUnitsEvenlyAndANewcomerTakesOnlyFromOthers) {
  Ring ring("10.0.0.1:8400");
  for (int peer = 2; peer <= 16; ++peer) ring.SetPresent(fmt::format("10.0.0.{}:8400", peer), true);
  const auto home_of = [&ring](uint64_t unit) {
    const Placement placement =
        ring.Place(Part(WholeObject(unit / 32, 32 * kMiB), unit % 32 * kMiB, kMiB));
    return placement.home ? "self" : *placement.peer;
  };
  std::vector<std::string> homes;
  while (homes.size() < 16'000) homes.push_back(home_of(homes.size()));
  for (const std::string& home : std::set(homes.begin(), homes.end())) {
    EXPECT_NEAR(std::ranges::count(homes, home), 1000, 150);
  }
  ring.SetPresent("newcomer", true);
  for (uint64_t unit = 0; unit < homes.size(); ++unit) {
    ASSERT_THAT(home_of(unit), testing::AnyOf(homes[unit], "newcomer"));
  }
}

}  // namespace
}  // namespace varve
