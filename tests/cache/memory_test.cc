#include <random>
#include <thread>

#include <gmock/gmock.h>

#include "cache/memory/memory_cache.h"
#include "sim/world/sandbox.h"
#include "tests/cache/pieces.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;
using sim::StoreOp;

class MemoryCacheTest : public testing::Test {
 protected:
  static constexpr size_t kBudget = 1 * kMiB;

  MemoryCacheTest() { box_.objects().Write(NameOf(table_), ContentOf(table_)); }

  std::unique_ptr<Cache> NewCache(size_t budget = kBudget) {
    return *Cache::Open(box_.store(), kCluster, {.memory_bytes = budget});
  }
  Result<Bytes> Read(uint64_t block) {
    return box_.Run(FindOrLoad(*cache_, BlockOf(table_, block)));
  }
  uint64_t gets() { return box_.objects().requests(StoreOp::kGet); }

  sim::Sandbox box_;
  const Piece table_ = WholeObject(1, 8 * kMiB);
  std::unique_ptr<Cache> cache_ = NewCache();
};

TEST_F(MemoryCacheTest, PieceIsFetchedOnce) {
  for (int i = 0; i < 10; ++i) EXPECT_EQ(*Read(3), ContentOf(BlockOf(table_, 3)));
  EXPECT_EQ(gets(), 1);
  EXPECT_FALSE(cache_->Find(Part(table_, 3 * kBlockBytes, 10)));
  EXPECT_FALSE(cache_->Find(BlockOf(WholeObject(1, 8 * kMiB, ObjectKind::kBlob), 3)));
}

TEST_F(MemoryCacheTest, FailuresAreReportedAndNotKept) {
  {
    const SimStore::Trap trap(box_.objects(), {.op = StoreOp::kGet}, Fate::kFail);
    EXPECT_TRUE(Read(0).Is(ErrorCode::kUnavailable));
  }
  box_.objects().FlipBit(NameOf(table_), 5);
  EXPECT_TRUE(Read(0).Is(ErrorCode::kCorrupt));
  box_.objects().Write(NameOf(table_), Bytes::Copy("short"));
  EXPECT_THAT(Read(0).error().message, testing::HasSubstr("cut short"));
  box_.objects().Remove(NameOf(table_));
  EXPECT_TRUE(Read(0).Is(ErrorCode::kNotFound));
  box_.objects().Write(NameOf(table_), ContentOf(table_));
  EXPECT_TRUE(Read(0).ok());
}

TEST_F(MemoryCacheTest, IdenticalFetchesJoinEvenIfNothingCanBeKept) {
  cache_ = NewCache(0);
  TaskScope scope;
  auto first = Start(scope, FindOrLoad(*cache_, BlockOf(table_, 0)));
  auto second = RunOn(box_.process().AddExecutor(),
                      [this] { return FindOrLoad(*cache_, BlockOf(table_, 0)); });
  EXPECT_TRUE(box_.Run(std::move(first)).ok());
  EXPECT_TRUE(box_.Run(std::move(second)).ok());
  EXPECT_EQ(gets(), 1);
  EXPECT_EQ(cache_->memory_bytes(), 0);
}

TEST_F(MemoryCacheTest, WaiterTakesOverFromACancelledFetchThatHung) {
  const SimStore::Trap trap(box_.objects(), {.op = StoreOp::kGet, .limit = 1}, Fate::kHold);
  TaskScope cancelled;
  TaskScope scope;
  const auto first = Start(cancelled, FindOrLoad(*cache_, BlockOf(table_, 0)));
  const auto gone = Start(cancelled, FindOrLoad(*cache_, BlockOf(table_, 0)));
  auto waiter = Start(scope, FindOrLoad(*cache_, BlockOf(table_, 0)));
  box_.RunFor(1s);
  ASSERT_FALSE(waiter.ready());
  cancelled.Cancel();
  EXPECT_TRUE(box_.Run(std::move(waiter)).ok());
}

TEST_F(MemoryCacheTest, DyingProcessMayDestroyItsLoadsAfterTheCache) {
  const auto first = Start(box_.executor().tasks(), FindOrLoad(*cache_, BlockOf(table_, 0)));
  const auto second = Start(box_.executor().tasks(), FindOrLoad(*cache_, BlockOf(table_, 0)));
  cache_.reset();
  box_.Stop();
  box_.RunFor(1s);
  EXPECT_FALSE(first.ready() || second.ready());
}

TEST_F(MemoryCacheTest, PiecesReadOnceStayWithinTheBudgetAndSpareTheHotSet) {
  for (int round = 0; round < 3; ++round) {
    for (uint64_t hot = 0; hot < 100; ++hot) ASSERT_TRUE(Read(hot).ok());
  }
  for (uint64_t cold = 100; cold < 2048; ++cold) {
    ASSERT_TRUE(Read(cold).ok());
    ASSERT_LE(cache_->memory_bytes(), kBudget);
  }
  for (uint64_t hot = 0; hot < 100; ++hot) EXPECT_TRUE(cache_->Find(BlockOf(table_, hot))) << hot;
}

TEST_F(MemoryCacheTest, HotSetThatMovesIsFollowed) {
  for (const uint64_t start : {0, 1000}) {
    uint64_t before_last_round = 0;
    for (int round = 0; round < 10; ++round) {
      before_last_round = gets();
      for (uint64_t block = start; block < start + 150; ++block) ASSERT_TRUE(Read(block).ok());
    }
    EXPECT_EQ(gets(), before_last_round);
  }
}

TEST_F(MemoryCacheTest, StoredBytesDoNotEnterMemory) {
  EXPECT_EQ(*box_.Run(cache_->ReadStored(BlockOf(table_, 2), Lane::kBulk)),
            ContentOf(BlockOf(table_, 2)));
  EXPECT_EQ(cache_->memory_bytes(), 0);
}

TEST_F(MemoryCacheTest, CachesShareNothingEvenAtAReusedAddress) {
  std::optional<MemoryCache> memory(std::in_place, kBudget);
  const PieceKey key(BlockOf(table_, 0));
  memory->Add(key, Bytes::Copy("hot"), 3);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(memory->Find(key));
  EXPECT_FALSE(MemoryCache(kBudget).Find(key));
  memory.emplace(kBudget);
  EXPECT_FALSE(memory->Find(key));
}

TEST_F(MemoryCacheTest, PieceIsReadWithoutItsSharedCountAndIsFreedAfterEviction) {
  MemoryCache memory(kBudget);
  const auto buffer = std::make_shared<std::string>("hot");
  const PieceKey key(BlockOf(table_, 0));
  memory.Add(key, Bytes(buffer, *buffer), 3);
  {
    const auto owners = buffer.use_count();
    MemoryCache::Reader reader(memory);
    EXPECT_EQ(reader.Find(key)->view(), "hot");
    EXPECT_EQ(buffer.use_count(), owners);
  }
  for (uint64_t block = 1; block < 2048; ++block) {
    const PieceKey other(BlockOf(table_, block));
    memory.Add(other, {}, kBlockBytes);
    for (int i = 0; i < 2; ++i) ASSERT_TRUE(memory.Find(other));
  }
  EXPECT_EQ(buffer.use_count(), 1);
}

TEST_F(MemoryCacheTest, ThreadsGetTheRightBytesWhileOthersEvict) {
  MemoryCache memory(8 * kMiB);
  const auto work = [&](uint64_t seed) {
    std::mt19937_64 random(seed);
    for (int i = 0; i < 5'000; ++i) {
      const Piece piece = Part(table_, random() % (1 + random() % 1000), 8);
      if (!memory.Find(PieceKey(piece))) memory.Add(PieceKey(piece), ContentOf(piece), 64 * kKiB);
      MemoryCache::Reader reader(memory);
      const Bytes* found = reader.Find(PieceKey(piece));
      if (i % 64 == 0) std::this_thread::yield();
      ASSERT_TRUE(found == nullptr || *found == ContentOf(piece));
    }
  };
  std::vector<std::jthread> threads(80);
  for (size_t i = 0; i < threads.size(); ++i) threads[i] = std::jthread(work, i);
  threads.clear();
  EXPECT_LE(memory.bytes(), 8 * kMiB);
}

}  // namespace
}  // namespace varve
