// Peers that are silent, slow, damaged or malformed.
#include "base/codec.h"
#include "cache/copies/copy_pace.h"
#include "cache/peers/messages.h"
#include "cache/peers/ring.h"

#include "base/limits.h"
#include "tests/cache/shared_cache.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;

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
  explicit SlowPeerTest(Duration stock_after = CopyTuning().stock_after) {
    tuning_.stock_after = stock_after;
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

class SlowPeerOfAWarmingNodeTest : public SlowPeerTest {
 protected:
  SlowPeerOfAWarmingNodeTest() : SlowPeerTest(1h) {}
};

TEST_F(SlowPeerOfAWarmingNodeTest, DoesNotOutlastTheRequest) {
  const std::vector<Piece> units = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false);
  std::vector<Piece> pieces;
  while (pieces.size() < 24) pieces.push_back(Part(large_, units.front().offset, 190 * kKiB));
  EXPECT_LT(ReadInRounds(pieces), 1s);
}

TEST_F(SlowPeerOfAWarmingNodeTest, SendsManyReadersToAQuickStore) {
  const Piece unit = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false).front();
  box_.objects().conditions() = {.least_latency = 50ms, .most_latency = 50ms};
  const Instant began = Now();
  std::vector<Future<Result<Bytes>>> reads;
  while (reads.size() < 1000) {
    reads.push_back(StartRead(0, Part(large_, unit.offset + reads.size(), 8 * kKiB)));
  }
  for (auto& read : reads) ASSERT_TRUE(box_.Run(std::move(read)).ok());
  EXPECT_LT(Now() - began, 1100ms);
}

TEST_F(SlowPeerOfAWarmingNodeTest, SendsFewReadersToABusyStore) {
  const Piece unit = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false).front();
  const SimStore::Trap busy(box_.objects(), {.process = "n0"}, Fate::kHold);
  for (uint64_t i = 0; i < 1000; ++i) {
    std::ignore = StartRead(0, Part(large_, unit.offset + i, 8 * kKiB));
  }
  box_.RunFor(900ms);
  EXPECT_GE(busy.caught().size(), tuning_.fills_at_once);
  EXPECT_LT(busy.caught().size(), 30);
}

// The home's other gets are answered, so it does not take the store for stalled.
TEST_F(SlowPeerOfAWarmingNodeTest, WhoseGetHangsLeavesTimeForTheStore) {
  Piece unit = Part(large_, 0, kMiB);
  while (ring_.Place(unit).home) unit.offset += kMiB;
  const SimStore::Trap hung(box_.objects(), {.prefix = "tables/", .process = "n1"}, Fate::kHold);
  const Instant began = Now();
  const auto read = StartRead(0, Part(large_, unit.offset, 100));
  for (uint64_t value = 0; !read.ready(); box_.RunFor(10ms)) Read(1, Part(blob_, ++value, 10));
  EXPECT_FALSE(hung.caught().empty());
  EXPECT_LT(Now() - began, kRequestTimeout - 500ms);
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

// The home answers each reader late, but sooner than the store would have.
TEST_F(SlowPeerTest, SendsFewReadersToAStoreThatLosesEachRace) {
  const Piece unit = HeldBySlowPeer(large_, kMiB, /*home_is_reader=*/false).front();
  const SimStore::Trap busy(box_.objects(), {.process = "n0"}, Fate::kHold);
  std::vector<Future<Result<Bytes>>> reads;
  while (reads.size() < 1000)
    reads.push_back(StartRead(0, Part(large_, unit.offset + reads.size(), 500)));
  for (auto& read : reads) ASSERT_TRUE(box_.Run(std::move(read)).ok());
  EXPECT_LT(busy.caught().size(), 100);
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

}  // namespace
}  // namespace varve
