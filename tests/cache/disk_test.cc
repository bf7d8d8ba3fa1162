#include "base/async.h"
#include "cache/disk/disk_cache.h"
#include "tests/cache/pieces.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// With no memory cache, so that every read goes to the disk or the store.
class DiskCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kUnit = 64 * kKiB;
  static constexpr uint64_t kBudget = 2 * kMiB;

  DiskCacheTest() {
    Put(table_, ContentOf(table_));
    Restart();
  }

  void Put(const Piece& object, const Bytes& bytes) {
    fs::create_directories(fs::path(store_directory_ / NameOf(object)).parent_path());
    std::ofstream(store_directory_ / NameOf(object)) << bytes.view();
  }
  Result<std::unique_ptr<Cache>> Open(ClusterId cluster = kCluster, uint64_t budget = kBudget) {
    return Cache::Open(*store_, cluster, {0, budget, directory_ / "cache", kUnit});
  }
  void Restart(ClusterId cluster = kCluster, uint64_t budget = kBudget) {
    cache_.reset();
    cache_ = *Open(cluster, budget);
  }

  // These check the bytes, and return the number of gets that the store saw.
  uint64_t GetsFor(Task<Result<Bytes>> read, const Piece& piece) {
    const uint64_t before = CounterTotal("store_gets");
    const Result<Bytes> bytes = loop_.Run(std::move(read));
    EXPECT_TRUE(bytes.ok() && *bytes == ContentOf(piece)) << Message(bytes);
    return CounterTotal("store_gets") - before;
  }
  uint64_t Load(const Piece& piece) { return GetsFor(FindOrLoad(*cache_, piece), piece); }
  uint64_t Scan(const Piece& piece, Lane lane = Lane::kClient) {
    return GetsFor(cache_->ReadStored(piece, lane), piece);
  }
  uint64_t LoadUnits(uint64_t first, uint64_t end) {
    uint64_t gets = 0;
    for (uint64_t unit = first; unit < end; ++unit) gets += Load(Part(table_, unit * kUnit, 100));
    return gets;
  }

  std::vector<fs::path> Files() const {
    std::error_code missing;
    return {fs::directory_iterator(directory_ / "cache/units", missing), {}};
  }
  uint64_t FileBytes() const {
    uint64_t total = 0;
    for (const fs::path& file : Files()) {
      std::error_code evicted;
      const uint64_t size = fs::file_size(file, evicted);
      if (!evicted) total += size;
    }
    return total;
  }
  // Fills the first units, and waits until their files are whole.
  void Fill(uint64_t units) {
    LoadUnits(0, units);
    ASSERT_TRUE(Eventually([&] { return FileBytes() > units * kUnit; }));
  }

  TemporaryDirectory store_directory_;
  TemporaryDirectory directory_;
  EventLoop loop_;
  std::unique_ptr<Store> store_ = *OpenStore({.url = store_directory_.path()});
  const Piece table_ = WholeObject(1, 8 * kMiB + 123);
  std::unique_ptr<Cache> cache_;
};

TEST_F(DiskCacheTest, OneGetFillsAWholeUnit) {
  const uint64_t hits = CounterTotal("cache_disk_hits");
  uint64_t gets = 0;
  for (uint64_t block = 0; block < kUnit / kBlockBytes; ++block) {
    gets += Load(BlockOf(table_, block));
  }
  EXPECT_EQ(gets, 1);
  EXPECT_EQ(CounterTotal("cache_disk_hits") - hits, kUnit / kBlockBytes - 1);
}

TEST_F(DiskCacheTest, AnyRangeReadsRightAfterARestart) {
  const Piece small = WholeObject(2, 3 * kUnit + 4088);
  Put(small, ContentOf(small));
  EXPECT_EQ(Load(small), 4);
  ASSERT_TRUE(Eventually([&] { return FileBytes() > small.size; }));
  Restart();
  std::mt19937_64 random(1);
  for (int i = 0; i < 300; ++i) {
    const uint64_t offset = i % 2 == 0 ? random() % small.size : random() % 48 * 4088;
    const uint64_t size = std::min(1 + random() % (2 << i % 18), small.size - offset);
    EXPECT_EQ(Load(Part(small, offset, size)) + Scan(Part(small, offset, size)), 0);
  }
  EXPECT_EQ(Scan(small), 0);
}

Task<int> LoadAtOnce(Cache& cache, Piece table, uint64_t blocks) {
  TaskScope scope;
  std::vector<Future<Result<Bytes>>> loads;
  loads.reserve(blocks);
  for (uint64_t i = 0; i < blocks; ++i) {
    loads.push_back(Start(scope, FindOrLoad(cache, BlockOf(table, i))));
  }
  int loaded = 0;
  for (const auto& load : loads) loaded += (co_await load).ok();
  co_return loaded;
}

TEST_F(DiskCacheTest, PageCacheIsReadWithoutAWorkerThoughTheFileIsNotOpen) {
  Fill(8);
  Restart();
  const auto file = File::OpenDirectory(directory_ / "cache/units", false)
                        ->OpenIfCached(Files().front().filename().c_str());
  std::array<char, 1> byte{};
  if (!file || !ReadIfResident(file->fd(), 0, byte)) GTEST_SKIP() << "this file system cannot";
  const uint64_t waits = CounterTotal("cache_disk_waits");
  EXPECT_EQ(LoadUnits(0, 8), 0);
  EXPECT_EQ(CounterTotal("cache_disk_waits"), waits);
}

TEST_F(DiskCacheTest, MissesInOneUnitShareAGet) {
  const uint64_t before = CounterTotal("store_gets");
  EXPECT_EQ(loop_.Run(LoadAtOnce(*cache_, table_, 32)), 32);
  EXPECT_EQ(CounterTotal("store_gets") - before, 2);
}

Task<Result<Bytes>> GiveUpAndLoadAgain(Cache& cache, Piece piece) {
  TaskScope impatient;
  EXPECT_FALSE(Start(impatient, FindOrLoad(cache, piece)).ready());
  impatient.Cancel();
  co_return co_await FindOrLoad(cache, piece);
}

TEST_F(DiskCacheTest, FillOutlivesAReaderThatGivesUp) {
  cache_.reset();
  store_ = *OpenStore({.url = store_directory_.path(), .delay = 50ms});
  Restart();
  const Piece block = BlockOf(table_, 0);
  EXPECT_EQ(GetsFor(GiveUpAndLoadAgain(*cache_, block), block), 1);
}

TEST_F(DiskCacheTest, DamagedShortSwappedAndMissingFilesAreReplaced) {
  Fill(5);
  cache_.reset();
  const std::vector<fs::path> files = Files();
  std::fstream(files[0]).seekp(50) << "damage";
  fs::resize_file(files[1], 20);
  fs::copy_file(files[2], files[3], fs::copy_options::overwrite_existing);
  Restart();
  fs::remove(files[4]);
  EXPECT_EQ(Scan(Part(table_, 0, 5 * kUnit)), 1);
  EXPECT_EQ(LoadUnits(0, 5), 4);
  EXPECT_EQ(LoadUnits(0, 5), 0);
}

TEST_F(DiskCacheTest, DamageThatCameFromTheStoreEndsWhenTheStoreIsMended) {
  const Piece blob = WholeObject(3, 100, ObjectKind::kBlob);
  Put(blob, Bytes(RandomText(100)));
  ASSERT_TRUE(loop_.Run(cache_->ReadStored(blob, Lane::kClient)).ok());
  Put(blob, ContentOf(blob));
  EXPECT_EQ(GetsFor(cache_->Refetch(blob), blob), 1);
  EXPECT_EQ(Scan(blob), 1);

  Put(table_, Bytes(std::string(ContentOf(BlockOf(table_, 0)).view()) + RandomText(kUnit)));
  EXPECT_EQ(Load(BlockOf(table_, 0)), 1);
  Put(table_, ContentOf(table_));
  EXPECT_EQ(Load(BlockOf(table_, 1)), 1);
}

TEST_F(DiskCacheTest, TableThatIsCutShortStillGivesWhatItHolds) {
  Put(table_, ContentOf(BlockOf(table_, 0)));
  EXPECT_EQ(Load(BlockOf(table_, 0)), 2);
  EXPECT_TRUE(loop_.Run(FindOrLoad(*cache_, BlockOf(table_, 1))).Is(ErrorCode::kCorrupt));
}

TEST_F(DiskCacheTest, AnotherClustersUnitsAreRemovedAndOtherFilesKept) {
  Fill(3);
  const std::string notes = directory_ / "cache/units/notes.txt";
  std::ofstream(notes) << "mine";
  Restart(ClusterId{8});
  EXPECT_THAT(Files(), testing::ElementsAre(notes));
  EXPECT_EQ(LoadUnits(0, 3), 3);
}

TEST_F(DiskCacheTest, DirectoryMayBeDeletedWhileInUse) {
  Fill(4);
  fs::remove_all(directory_ / "cache");
  EXPECT_TRUE(Eventually([&] { return LoadUnits(0, 4) == 0 && FileBytes() > 4 * kUnit; }));
  EXPECT_THAT(Message(Open()), HasSubstr("another node is using"));
}

TEST_F(DiskCacheTest, DirectoryThatCannotBeUsedIsNamed) {
  EXPECT_THAT(Message(Open()), HasSubstr("another node is using the cache directory"));
  EXPECT_THAT(
      Message(Cache::Open(*store_, kCluster, {0, kBudget, store_directory_ / NameOf(table_)})),
      HasSubstr("Not a directory"));
  EXPECT_THAT(Message(Cache::Open(*store_, kCluster, {0, kBudget})), HasSubstr("--cache-dir"));
}

TEST_F(DiskCacheTest, FullDiskOnlyCausesMisses) {
  {
    const Limit small_disk(RLIMIT_FSIZE, kUnit / 2);
    EXPECT_EQ(LoadUnits(0, 8), 8);
    EXPECT_TRUE(Eventually([&] { return cache_->disk_bytes() == 0 && Files().empty(); }));
  }
  EXPECT_TRUE(Eventually([&] { return LoadUnits(0, 8) == 0 && FileBytes() > 8 * kUnit; }));
}

TEST_F(DiskCacheTest, BudgetIsNoMoreThanTheFileSystemHasRoomFor) {
  const uint64_t capacity = fs::space(directory_.path()).capacity;
  const auto disk = DiskCache::Open(kCluster, {0, 2 * capacity, directory_ / "other"});
  EXPECT_LT((*disk)->budget(), capacity);
}

TEST_F(DiskCacheTest, FilesStayWithinTheBudgetEvenWhenItIsLowered) {
  for (uint64_t unit = 0; unit < 128; ++unit) {
    for (int repeat = 0; repeat < 3; ++repeat) LoadUnits(unit, unit + 1);
    ASSERT_LE(FileBytes(), kBudget);
  }
  EXPECT_TRUE(Eventually([&] { return FileBytes() > kBudget / 2; }));
  Restart(kCluster, kBudget / 4);
  EXPECT_TRUE(Eventually([&] { return FileBytes() <= kBudget / 4; }));
}

TEST_F(DiskCacheTest, FullCacheFetchesAUnitOnlyAtItsSecondMiss) {
  LoadUnits(0, 40);
  const uint64_t before = CounterTotal("store_read_bytes");
  LoadUnits(50, 120);
  EXPECT_EQ(CounterTotal("store_read_bytes") - before, 70 * 100);
  EXPECT_EQ(LoadUnits(45, 46) + LoadUnits(45, 46), 2);
  EXPECT_EQ(LoadUnits(45, 46), 0);
}

TEST_F(DiskCacheTest, ScansAndCompactionLeaveTheHotSet) {
  const Piece blob = WholeObject(3, 8 * kMiB, ObjectKind::kBlob);
  Put(blob, ContentOf(blob));
  for (int round = 0; round < 3; ++round) LoadUnits(0, 20);
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += kUnit) {
    Scan(Part(table_, offset, kUnit), Lane::kBulk);
    Scan(Part(table_, offset, kUnit));
    Scan(Part(blob, offset, kUnit));
  }
  EXPECT_EQ(LoadUnits(0, 20), 0);
}

TEST_F(DiskCacheTest, LargeValueIsKeptWithoutItsNeighbours) {
  const Piece blob = WholeObject(3, kMiB, ObjectKind::kBlob);
  Put(blob, ContentOf(blob));
  const Piece value = Part(blob, 12'345, 75'000);
  const uint64_t before = CounterTotal("store_read_bytes");
  EXPECT_EQ(Scan(value), 1);
  EXPECT_EQ(Scan(value), 0);
  EXPECT_EQ(CounterTotal("store_read_bytes") - before, value.size);
}

}  // namespace
}  // namespace varve
