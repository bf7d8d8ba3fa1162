#include "table/blob.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/limits.h"
#include "sim/world/sandbox.h"
#include "table/blob_format.h"

namespace varve {
namespace {

using sim::Fate;
using sim::SimStore;
using sim::StoreOp;

class BlobTest : public testing::Test {
 protected:
  void TearDown() override { box_.Stop(); }

  Bytes RandomValue(size_t size) {
    std::string value(size, '\0');
    for (char& byte : value) byte = static_cast<char>(box_.world().random().Next());
    return Bytes(std::move(value));
  }
  Future<Result<BlobPointer>> Add(Bytes value) {
    return packer_->Add(std::move(value), Instant::max());
  }
  BlobPointer Pack(const Bytes& value) { return *box_.Run(Add(value)); }
  Result<Bytes> Read(BlobPointer pointer, uint64_t offset = 0, uint64_t size = UINT64_MAX) {
    return box_.Run(ReadBlobValue(storage_, pointer, offset, size));
  }
  static std::string NameOf(const BlobPointer& pointer) {
    return ObjectName(ObjectKind::kBlob, pointer.blob);
  }

  sim::Sandbox box_;
  std::unique_ptr<Cache> cache_ = *Cache::Open(box_.store(), {7}, {.memory_bytes = 256 * kMiB});
  Storage storage_{&box_.store(), cache_.get(), {7}};
  std::unique_ptr<BlobPacker> packer_ =
      BlobPacker::Create(storage_, box_.executor(), [] { return Timestamp{42}; });
};

TEST_F(BlobTest, EveryPartOfEverySizeOfValueReadsBack) {
  constexpr size_t kChunk = kBlobChunkBytes;
  const std::vector<size_t> edges = {0, 1, kChunk - 1, kChunk, kChunk + 1, 2 * kChunk, 20 * kChunk};
  for (const size_t value_size : edges) {
    const Bytes value = RandomValue(value_size);
    const BlobPointer pointer = Pack(value);
    EXPECT_EQ(pointer.blob.ticket, Timestamp{42});
    for (const size_t offset : edges) {
      for (const size_t size : edges) {
        EXPECT_TRUE(*Read(pointer, offset, size) == value.Slice(std::min(offset, value_size), size))
            << size << " bytes at " << offset << " of " << value_size;
      }
    }
  }
}

TEST_F(BlobTest, LargestValueReadsBackWithoutEnteringMemory) {
  const Bytes value = RandomValue(kMaxValueBytes);
  const size_t before = cache_->memory_bytes();
  EXPECT_TRUE(*Read(Pack(value)) == value);
  EXPECT_EQ(cache_->memory_bytes(), before);
}

TEST_F(BlobTest, SmallValueIsFetchedOnce) {
  const BlobPointer pointer = Pack(RandomValue(5000));
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(Read(pointer).ok());
  EXPECT_EQ(box_.objects().requests(StoreOp::kGet), 1);
}

TEST_F(BlobTest, DamageSpoilsOnlyItsOwnChunk) {
  const Bytes value = RandomValue(3 * kBlobChunkBytes);
  const BlobPointer pointer = Pack(value);
  box_.objects().FlipBit(NameOf(pointer), pointer.offset + kStoredChunkBytes + 9);

  const Result<Bytes> whole = Read(pointer);
  ASSERT_TRUE(whole.Is(ErrorCode::kCorrupt));
  EXPECT_THAT(whole.error().message, testing::HasSubstr(NameOf(pointer)));
  EXPECT_TRUE(*Read(pointer, 0, kBlobChunkBytes) == value.Slice(0, kBlobChunkBytes));
  EXPECT_TRUE(*Read(pointer, 2 * kBlobChunkBytes) == value.Slice(2 * kBlobChunkBytes));
}

TEST_F(BlobTest, SoundBytesFromAnotherBlobOrClusterAreCorrupt) {
  const BlobPointer first = Pack(RandomValue(100'000));
  const BlobPointer second = Pack(RandomValue(100'000));
  box_.objects().Write(NameOf(second), box_.objects().Read(NameOf(first)).value_or(Bytes()));
  EXPECT_TRUE(Read(second).Is(ErrorCode::kCorrupt));
  storage_.cluster = {8};
  EXPECT_TRUE(Read(first).Is(ErrorCode::kCorrupt));
}

TEST_F(BlobTest, ShortOrMissingBlobIsAnError) {
  const BlobPointer pointer = Pack(RandomValue(2 * kBlobChunkBytes));
  const Bytes blob = box_.objects().Read(NameOf(pointer)).value_or(Bytes());
  box_.objects().Write(NameOf(pointer), blob.Slice(0, pointer.offset + kStoredChunkBytes));
  EXPECT_TRUE(Read(pointer).Is(ErrorCode::kCorrupt));
  box_.objects().Remove(NameOf(pointer));
  EXPECT_TRUE(Read(pointer).Is(ErrorCode::kNotFound));
}

TEST_F(BlobTest, PointerPastTheEndOfItsBlobIsMalformed) {
  BlobPointer pointer = Pack(RandomValue(10));
  EXPECT_TRUE(DecodeBlobPointer(Encode(pointer).view()).ok());
  ++pointer.value_size;
  EXPECT_TRUE(DecodeBlobPointer(Encode(pointer).view()).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(DecodeBlobPointer("\xff").Is(ErrorCode::kCorrupt));
}

TEST_F(BlobTest, ValuesThatArriveDuringUploadsShareTheNext) {
  SimStore::Trap slow(box_.objects(), {.op = StoreOp::kCreate}, Fate::kHold);
  std::vector<Bytes> values;
  std::vector<Future<Result<BlobPointer>>> pointers;
  for (int i = 0; i < 50; ++i) {
    pointers.push_back(Add(values.emplace_back(RandomValue(5000 + i))));
    box_.RunFor(1ms);
  }
  const size_t begun_alone = slow.caught().size();
  EXPECT_GT(begun_alone, 1);
  EXPECT_FALSE(pointers.front().ready());

  slow.Release();
  for (size_t i = 0; i < values.size(); ++i) {
    EXPECT_TRUE(*Read(*box_.Run(std::move(pointers[i]))) == values[i]);
  }
  EXPECT_EQ(box_.objects().Names("blobs/").size(), begun_alone + 1);
}

TEST_F(BlobTest, FailedUploadIsUnavailableAndThePackerRecovers) {
  box_.objects().conditions().full = true;
  EXPECT_TRUE(box_.Run(Add(RandomValue(5000))).Is(ErrorCode::kUnavailable));
  box_.objects().conditions().full = false;
  EXPECT_TRUE(box_.Run(Add(RandomValue(5000))).ok());
}

TEST_F(BlobTest, ValuesDoNotPileUpBehindAStalledStore) {
  box_.objects().SetStalled(true);
  const Bytes value(std::string(kMaxValueBytes, 'x'));
  for (int i = 0; i < 16; ++i) std::ignore = Add(value);
  EXPECT_TRUE(box_.Run(Add(value)).Is(ErrorCode::kOverloaded));
}

TEST_F(BlobTest, AStalledStoreKeepsNoValueThatNobodyWaitsFor) {
  box_.objects().SetStalled(true);
  for (int upload = 0; upload < 4; ++upload) {
    std::ignore = Add(RandomValue(5000));
    box_.RunFor(10ms);
  }
  const auto owner = std::make_shared<std::string>(5000, 'x');
  std::ignore = Add(Bytes(owner, *owner));
  auto awaited = Add(RandomValue(5000));
  box_.RunFor(200ms);
  EXPECT_EQ(owner.use_count(), 1);
  box_.objects().SetStalled(false);
  EXPECT_TRUE(box_.Run(std::move(awaited)).ok());
}

TEST_F(BlobTest, ValueWhoseTurnComesTooLateIsNotUploadedAndHoldsUpNoOther) {
  auto late = packer_->Add(RandomValue(50'000), kLongAgo);
  EXPECT_LT(Pack(RandomValue(5000)).blob_size, 6000);
  EXPECT_TRUE(box_.Run(std::move(late)).Is(ErrorCode::kUnavailable));
  EXPECT_TRUE(box_.Run(packer_->Add(RandomValue(5000), kLongAgo)).Is(ErrorCode::kUnavailable));
  EXPECT_EQ(box_.objects().Names("blobs/").size(), 1);
}

// More clients than the link can serve each send a value, wait for it, and send the next.
class CrowdedBlobTest : public BlobTest {
 protected:
  // The bytes that land in time for their writes to commit.
  uint64_t Offer(size_t clients, size_t value_bytes, Duration length) {
    TaskScope crowd;
    uint64_t in_time = 0;
    const Bytes value(std::string(value_bytes, 'x'));
    box_.executor().Post([&] {
      for (size_t i = 0; i < clients; ++i) crowd.Spawn(Send(value, in_time));
    });
    box_.RunFor(length);
    return in_time;
  }

  Task<> Send(Bytes value, uint64_t& in_time) {
    for (;;) {
      const Instant deadline = Now() + kRequestTimeout + TransferTime(value.size());
      const Result<BlobPointer> stored = co_await packer_->Add(value, deadline - 1500ms)
                                             .OrAt(deadline, Error{ErrorCode::kUnavailable, ""});
      if (stored.ok()) {
        in_time += value.size();
      } else {
        co_await Sleep(500ms);
      }
    }
  }
};

// Four uploads go at once, so in 20 s the store takes 240 MiB.
TEST_F(CrowdedBlobTest, MostOfANarrowLinkCarriesValuesThatAreInTime) {
  box_.objects().conditions().bytes_per_second = 3 * kMiB;
  EXPECT_GT(Offer(100, 1 * kMiB, 20s), 180 * kMiB);
}

TEST_F(CrowdedBlobTest, SoItDoesIfEachValueTakesSeconds) {
  box_.objects().conditions().bytes_per_second = 3 * kMiB;
  EXPECT_GT(Offer(30, 8 * kMiB, 20s), 180 * kMiB);
}

// Blobs of the least size would carry under 50 MiB.
TEST_F(CrowdedBlobTest, BlobsGrowAgainOnAStoreThatHasBecomeSlowButIsWide) {
  Pack(RandomValue(5000));
  box_.objects().conditions().least_latency = box_.objects().conditions().most_latency = 600ms;
  EXPECT_GT(Offer(120, 200'000, 10s), 100 * kMiB);
}

// Each client can send about one value a second, and blobs of the least size carry 3 MiB a second.
TEST_F(CrowdedBlobTest, BlobsGrowThoughEachUploadTakesASecond) {
  Pack(RandomValue(5000));
  box_.objects().conditions().least_latency = box_.objects().conditions().most_latency = 1s;
  EXPECT_GT(Offer(120, 200'000, 20s), 200 * kMiB);
}

TEST_F(CrowdedBlobTest, BlobsGrowAgainAfterAStall) {
  box_.objects().SetStalled(true);
  auto held = Add(RandomValue(5000));
  box_.RunFor(1500ms);
  box_.objects().SetStalled(false);
  ASSERT_TRUE(box_.Run(std::move(held)).ok());
  EXPECT_GT(Offer(100, 1 * kMiB, 300ms) / box_.objects().Names("blobs/").size(), 4 * kMiB);
}

}  // namespace
}  // namespace varve
