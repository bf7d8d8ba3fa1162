// Point reads of real files that the kernel has in memory. This program counts its allocations.
#include <fcntl.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "layers/search.h"
#include "store/file.h"
#include "table/table_builder.h"
#include "tests/store/harness.h"

namespace {
thread_local size_t allocations = 0;
}  // namespace

// NOLINTBEGIN(*-no-malloc,*-new-delete-overloads)
// Weak, since the runtime of a sanitizer brings its own. Nothing is counted then.
[[gnu::weak]] void* operator new(size_t size) {
  ++allocations;
  return std::malloc(size);
}
[[gnu::weak]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::weak]] void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc,*-new-delete-overloads)

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRows = 6'000;
// More than a block holds.
constexpr size_t kStride = 20;

std::string KeyOf(size_t row) { return fmt::format("shipment/{:07}", row); }
std::string ValueOf(size_t row) { return RandomText(100, row) + std::string(200, 'v'); }

// One table, read from a directory store or, with the parameter, through a disk cache.
class PageCache : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    TableBuilder builder({}, {Timestamp{1}, 2});
    for (size_t row = 0; row < kRows; ++row) {
      builder.Add({KeyOf(row), Timestamp{1}, RowKind::kInline, ValueOf(row)});
    }
    table_ = std::move(builder).Finish();
    const std::string name = ObjectName(ObjectKind::kTable, table_.info.id);
    file_ = store_directory_ / name;
    ASSERT_TRUE(BlockingStore({.url = store_directory_.path()})
                    .Create(name, std::string(table_.bytes.view()))
                    .ok());
    std::array<char, 1> byte{};
    if (!ReadIfResident(OpenTableFile().fd(), 0, byte)) GTEST_SKIP() << "this file system cannot";
    Open();
  }

  File OpenTableFile() const {
    return *File::OpenDirectory(file_.parent_path(), false)->Open(file_.filename(), O_RDONLY);
  }

  void Open(Duration store_delay = {}, size_t memory_bytes = 4 * kMiB) {
    cache_.reset();
    store_ = *OpenStore({.url = store_directory_.path(), .delay = store_delay});
    // Blocks then straddle both pages and units.
    cache_ = *Cache::Open(
        *store_, {},
        {memory_bytes, GetParam() ? 16 * kMiB : 0, cache_directory_.path(), 64 * kKiB});
    view_.checkpoint = std::make_shared<Checkpoint>(
        Storage{store_.get(), cache_.get()}, Manifest{.tree = {.row_runs = {{{table_.info}}}}});
    loop_.Run(Prepare());
  }

  Task<Done> Prepare() {
    cache_->Keep(table_.info.id, table_.bytes);
    EXPECT_TRUE((co_await view_.checkpoint->LoadHashIndexes()).ok());
    co_return Done();
  }

  // Waits for the disk cache's files, and has them opened.
  void Settle() {
    if (!GetParam()) return;
    ASSERT_TRUE(Eventually([&] { return UnitBytes() >= table_.bytes.size() * 4096 / 4088; }));
    Open();
    std::string bytes(16 * kKiB, '\0');
    for (size_t at = 0; at < table_.info.size; at += bytes.size()) {
      const Piece piece =
          TablePiece(table_.info, at, std::min(at + bytes.size(), table_.info.size));
      ASSERT_TRUE(cache_->ReadResident(piece, bytes.data()));
      ASSERT_EQ(bytes.substr(0, piece.size), table_.bytes.view().substr(at, piece.size));
    }
  }

  std::vector<fs::path> Units() const {
    std::error_code missing;
    return {fs::directory_iterator(cache_directory_ / "units", missing), {}};
  }
  uint64_t UnitBytes() const {
    uint64_t bytes = 0;
    for (const fs::path& unit : Units()) bytes += fs::file_size(unit);
    return bytes;
  }

  // What the read allocated, or nothing if it would have had to wait.
  std::optional<size_t> ReadAtOnce(size_t row) {
    const std::string key = KeyOf(row);
    std::ignore = buffer_.Copy(ValueOf(row));
    const size_t before = allocations;
    Search search(view_, Space::kRows, key, Timestamp{1}, &buffer_);
    Search::Advance({&search});
    const size_t made = allocations - before;
    if (!search.over()) return std::nullopt;
    EXPECT_EQ(search.outcome()->value_or(Version()).payload.view(), ValueOf(row));
    return made;
  }

  // Reads a row of each block. Gives the last error, and expects every answer to be right.
  Task<Status> ReadAll() {
    Status last = kOk;
    for (size_t row = 0; row < kRows; row += kStride) {
      const std::string key = KeyOf(row);
      Search search(view_, Space::kRows, key, Timestamp{1});
      co_await search.Finish();
      if (search.outcome().ok()) {
        EXPECT_EQ(search.outcome()->value_or(Version()).payload.view(), ValueOf(row));
      } else {
        last = search.outcome().error();
      }
    }
    co_return last;
  }

  // Reads while another thread does harm, and gives the error of reads that begin after that.
  template <typename Harm>
  Status ReadUnder(Harm harm) {
    Settle();
    // With no memory cache, every read goes to the files.
    Open({}, 0);
    // The store comes first, or a reader could replace a harmed copy with a sound one.
    std::jthread vandal([&] {
      harm(file_);
      for (const fs::path& unit : Units()) harm(unit);
    });
    std::ignore = loop_.Run(ReadAll());
    vandal.join();
    return loop_.Run(ReadAll());
  }

  TemporaryDirectory store_directory_;
  TemporaryDirectory cache_directory_;
  BuiltTable table_;
  fs::path file_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Cache> cache_;
  EventLoop loop_;
  View view_;
  RowBuffer buffer_;
};

INSTANTIATE_TEST_SUITE_P(, PageCache, testing::Bool(), [](const auto& info) {
  return info.param ? "DiskCache" : "DirectoryStore";
});

TEST_P(PageCache, FirstReadOfABlockAllocatesNothingAndOnlyASecondKeepsIt) {
  Settle();
  const char* const source = GetParam() ? "cache_disk_hits" : "store_gets";
  const uint64_t reads = CounterTotal(source);
  const size_t bytes = cache_->memory_bytes();
  for (size_t row = 0; row < kRows; row += kStride) ASSERT_EQ(ReadAtOnce(row), 0);
  EXPECT_EQ(CounterTotal(source) - reads, kRows / kStride);
  EXPECT_EQ(cache_->memory_bytes(), bytes);

  constexpr size_t kLast = kRows - kStride;
  ASSERT_TRUE(ReadAtOnce(kLast));
  EXPECT_GT(cache_->memory_bytes(), bytes);
  EXPECT_EQ(ReadAtOnce(kLast), 0);
  EXPECT_EQ(CounterTotal(source) - reads, (kRows / kStride) + 1);
}

TEST_P(PageCache, DelayedStoreIsNeverReadAtOnce) {
  Settle();
  Open(1ms);
  EXPECT_EQ(ReadAtOnce(0).has_value(), GetParam());
}

TEST_P(PageCache, FileThatIsCutShortUnderReadersIsCorrupt) {
  const auto cut = [](const fs::path& path) {
    std::error_code discarded;
    fs::resize_file(path, 1000, discarded);
  };
  EXPECT_TRUE(ReadUnder(cut).Is(ErrorCode::kCorrupt));
}

TEST_P(PageCache, FileThatIsDamagedUnderReadersIsCorrupt) {
  const auto damage = [](const fs::path& path) {
    std::fstream file(path);
    for (int offset = 0; offset < 60'000; offset += 1'500) file.seekp(offset).put('?').flush();
  };
  EXPECT_TRUE(ReadUnder(damage).Is(ErrorCode::kCorrupt));
}

TEST_P(PageCache, FileThatIsDeletedUnderReadersIsSoonMissing) {
  std::ignore = ReadUnder([](const fs::path& path) { fs::remove(path); });
  EXPECT_TRUE(Eventually([&] { return loop_.Run(ReadAll()).Is(ErrorCode::kNotFound); }));
}

TEST_P(PageCache, DamagedCopyIsReplacedFromTheStore) {
  Settle();
  for (const fs::path& unit : Units()) std::fstream(unit) << std::string(10'000, '?');
  EXPECT_TRUE(loop_.Run(ReadAll()).ok());
}

}  // namespace
}  // namespace varve
