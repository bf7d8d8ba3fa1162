// Times a store and the caches over it. It writes about 2 GiB to an empty store, and deletes it.
//
//   store_bench STORE_URL CACHE_DIRECTORY DELAY [log|memory|units]...
#include <cmath>
#include <random>

#include "base/async.h"
#include "base/quantities.h"
#include "cache/cache.h"
#include "tests/store/harness.h"

namespace varve {
namespace {

constexpr uint64_t kTables = 32;
constexpr uint64_t kTableBytes = 32 * kMiB;
constexpr uint64_t kBlockBytes = 4 * kKiB;
constexpr uint64_t kBlocks = kTables * kTableBytes / kBlockBytes;

Piece BlockAt(uint64_t block) {
  const uint64_t offset = block * kBlockBytes;
  return {ObjectKind::kTable,
          {{1}, offset / kTableBytes},
          kTableBytes,
          offset % kTableBytes,
          kBlockBytes};
}

Result<Bytes> AsStored(ClusterId /*cluster*/, const Piece& /*piece*/, const Bytes& stored) {
  return stored;
}

double SecondsSince(Instant start) { return std::chrono::duration<double>(Now() - start).count(); }

std::string Percentiles(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  const auto at = [&](size_t percent) {
    return 1e3 * seconds[(seconds.size() - 1) * percent / 100];
  };
  return fmt::format("p50 {:.3f} ms, p99 {:.3f} ms, max {:.1f} ms", at(50), at(99), at(100));
}

Task<> WriteTablesForEver(Store& store, Lane lane, uint64_t& written) {
  const Bytes table(RandomText(kTableBytes));
  while (true) {
    const std::string name = fmt::format("load/{:x}", Executor::Current().Random());
    INVARIANT((co_await store.Create(name, table, lane)).ok(), "the store works");
    written += table.size();
    std::ignore = store.Delete({name});
  }
}

// The log lane writes a table in one piece, which shows what pacing is worth.
Task<> TimeRecords(Store& store, std::string label, int table_writers, Lane lane) {
  uint64_t written = 0;
  TaskScope load;
  for (int i = 0; i < table_writers; ++i) load.Spawn(WriteTablesForEver(store, lane, written));
  const Bytes record(RandomText(32 * kKiB));
  std::vector<double> waits;
  const Instant start = Now();
  while (SecondsSince(start) < 5) {
    const Instant sent = Now();
    const std::string name = fmt::format("log/1/{:016x}", sent.time_since_epoch().count());
    INVARIANT((co_await store.Create(name, record, Lane::kLog)).ok(), "the store works");
    waits.push_back(SecondsSince(sent));
  }
  fmt::print("32 KiB record, {}: {}; tables {} MiB/s\n", label, Percentiles(waits),
             written / 5 / kMiB);
}

// Reads blocks by rank: uniformly, or with the chance of each in inverse proportion to its rank.
Task<> ReadBlocks(Cache& cache, bool skewed, Instant end, std::vector<double>& waits) {
  std::mt19937_64 random(Executor::Current().Random());
  for (Instant start = Now(); start < end; start = Now()) {
    const double draw = std::uniform_real_distribution<>()(random);
    const auto rank = static_cast<uint64_t>(skewed ? std::pow(kBlocks, draw) : draw * kBlocks);
    const Piece piece = BlockAt(rank * 40'503 % kBlocks);
    if (!cache.Find(piece)) INVARIANT((co_await cache.Load(piece, AsStored)).ok(), "reads work");
    waits.push_back(SecondsSince(start));
    if (waits.size() % 16 == 0) co_await Yield();
  }
}

Task<> TimeReads(Store& store, CacheOptions options, bool skewed, std::string label) {
  const std::unique_ptr<Cache> cache = *Cache::Open(store, {}, options);
  for (const char* phase : {"first 4 s", "next 4 s"}) {
    const uint64_t gets = CounterTotal("store_gets");
    const uint64_t bytes = CounterTotal("store_read_bytes");
    std::vector<double> waits;
    TaskScope readers;
    for (int i = 0; i < 32; ++i) readers.Spawn(ReadBlocks(*cache, skewed, Now() + 4s, waits));
    while (!readers.empty()) co_await Sleep(10ms);
    fmt::print("{}, {}: {} reads, {} gets, {} MiB; {}\n", label, phase, waits.size(),
               CounterTotal("store_gets") - gets, (CounterTotal("store_read_bytes") - bytes) / kMiB,
               Percentiles(waits));
  }
}

void TimeHotPiece(Store& store, int threads) {
  constexpr int kFinds = 20'000'000;
  const std::unique_ptr<Cache> cache = *Cache::Open(store, {}, {});
  INVARIANT(RunTask(cache->Load(BlockAt(0), AsStored)).ok(), "reads work");
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::jthread> finders(threads);
  for (std::jthread& finder : finders) {
    finder = std::jthread([&cache] {
      for (int i = 0; i < kFinds; ++i) cache->Find(BlockAt(0));
    });
  }
  finders.clear();
  fmt::print("one hot piece, {} threads: {} ns a find\n", threads,
             (std::chrono::steady_clock::now() - start).count() / kFinds);
}

void TimeUnits(Store& store, const std::string& directory) {
  for (const bool fits : {true, false}) {
    for (const uint64_t unit : {4 * kKiB, 64 * kKiB, 256 * kKiB, 1 * kMiB, 4 * kMiB}) {
      const uint64_t budget = fits ? 4 * kGiB : kTables * kTableBytes / 10;
      const std::string label =
          fmt::format("{} KiB units, {}", unit / kKiB, fits ? "data fits" : "a tenth fits");
      RunTask(TimeReads(store, {32 * kMiB, budget, directory, unit}, true, label));
      std::filesystem::remove_all(directory + "/units");
    }
  }
}

void Run(BlockingStore& blocking, const std::string& cache_directory, std::string_view part) {
  Store& store = blocking.async();
  if (part == "log") {
    EventLoop loop;
    loop.Run(TimeRecords(store, "alone", 0, Lane::kBulk));
    loop.Run(TimeRecords(store, "beside 2 paced tables", 2, Lane::kBulk));
    loop.Run(TimeRecords(store, "beside 2 unpaced tables", 2, Lane::kLog));
    return;
  }
  const std::string table = RandomText(kTableBytes);
  for (uint64_t i = 0; i < kTables; ++i) {
    const std::string name = ObjectName(ObjectKind::kTable, {{1}, i});
    INVARIANT(!blocking.Create(name, table).Is(ErrorCode::kUnavailable), "the store works");
  }
  if (part == "units") return TimeUnits(store, cache_directory);
  for (const int threads : {1, 8}) TimeHotPiece(store, threads);
  RunTask(TimeReads(store, {.memory_bytes = 32 * kMiB}, false, "misses, no disk cache"));
}

}  // namespace
}  // namespace varve

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  INVARIANT(argc > 4, "usage: store_bench STORE_URL CACHE_DIRECTORY DELAY [log|memory|units]...");
  varve::BlockingStore store(
      {.url = argv[1], .create_directory = true, .delay = *varve::ParseDuration(argv[3])});
  INVARIANT(store.Names("").empty(), "the store must be empty");
  for (int i = 4; i < argc; ++i) varve::Run(store, argv[2], argv[i]);
  return store.Delete(store.Names("")).ok() ? 0 : 1;
}
