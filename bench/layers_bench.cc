// Times ingest, point reads and scans on one thread, with no network:
//
//   ninja -C build layers_bench && build/layers_bench EMPTY_DIRECTORY [ROWS] [BLOCK_BYTES]
//   [CACHE_MIB]
#include <algorithm>
#include <ctime>
#include <string>
#include <vector>

#include "bench/workload/dataset.h"
#include "bench/workload/popularity.h"
#include "layers/snapshot.h"
#include "net/event_loop.h"
#include "store/open_store.h"
#include "table/table_builder.h"

namespace varve::bench {
namespace {

constexpr size_t kReads = 300'000;
// One interval of the main job.
constexpr size_t kRecordRows = 100;
constexpr size_t kIntervalWrites = 750'000;

// Counts the process's CPU time, which other load on the machine disturbs less than wall time.
class Stopwatch {
 public:
  void Report(std::string_view what, size_t count) const {
    const double nanoseconds = 1e9 * static_cast<double>(std::clock() - start_) / CLOCKS_PER_SEC;
    fmt::print("{:<34}{:>8.0f} ns each\n", what, nanoseconds / static_cast<double>(count));
  }

 private:
  std::clock_t start_ = std::clock();
};

class LayersBench {
 public:
  LayersBench(Store& store, size_t rows, size_t block_bytes, size_t cache_bytes)
      : rows_(rows),
        cache_(*Cache::Open(store, {}, {.memory_bytes = cache_bytes})),
        storage_{&store, cache_.get(), {}, {.block_bytes = block_bytes}} {}

  Task<> Measure() {
    MeasureIngest();
    const ViewPtr view = co_await BuildView();
    const Snapshot snapshot = *Snapshot::At(view, view->applied_ts());
    for (const size_t group : {1, 8}) {
      co_await MeasureReads("cached", *view, DrawKeys(2'000, 0.01), group);
      co_await MeasureReads("Zipf 0.99", *view, DrawKeys(rows_, 0.99), group);
      co_await MeasureReads("uniform", *view, DrawKeys(rows_, 0.01), group);
    }
    co_await MeasureScan("scanned row", snapshot, {});
    co_await MeasureScan("scanned row, keys only", snapshot, {.keys_only = true});
    co_await MeasureScan("scanned row, reverse", snapshot, {.reverse = true});
    co_await MeasureScan("scanned row, pages of 10", snapshot, {.limit = 10});
  }

 private:
  std::vector<std::string> DrawKeys(size_t ranks, double exponent, size_t count = 2 * kReads) {
    const Zipf zipf(ranks, exponent);
    const Ranking ranking(std::max(rows_, ranks));
    std::vector<std::string> keys(count);
    for (std::string& key : keys) key = dataset_.Key(ranking.Key(zipf.Draw(random_)));
    return keys;
  }

  void Fill(Generation& generation, const std::vector<std::string>& keys) {
    const std::string value = dataset_.Value(0, 0).append(600, ' ').substr(0, 600);
    std::vector<RowView> record;
    for (const std::string& key : keys) {
      record.push_back({key, ts_ = ts_ + 1us, RowKind::kInline, value});
      if (record.size() == kRecordRows) generation.Add(Space::kRows, std::exchange(record, {}));
    }
    generation.Add(Space::kRows, record);
  }

  void MeasureIngest() {
    const std::vector<std::string> written = DrawKeys(40'000'000, 0.7, kIntervalWrites);
    const std::vector<std::string> read = DrawKeys(40'000'000, 0.99, kReads);
    const std::vector<std::string> cold = DrawKeys(40'000'000, 0.01, kReads);
    Generation generation(ts_);
    const Stopwatch adding;
    Fill(generation, written);
    adding.Report(fmt::format("ingest add ({} bytes a row)", generation.bytes() / written.size()),
                  written.size());
    for (const auto* keys : {&read, &cold}) {
      const Stopwatch finding;
      const size_t found = std::ranges::count_if(*keys, [&](const std::string& key) {
        return generation.Find(Space::kRows, key, ts_).has_value();
      });
      finding.Report(fmt::format("ingest find ({}% found)", 100 * found / kReads), kReads);
    }
  }

  // One in `stride` of the keys.
  Task<Run> WriteRun(size_t stride) {
    Run run;
    for (size_t key = random_.Below(stride); key < rows_;) {
      TableBuilder builder(storage_, {ts_, random_.Next()});
      for (; key < rows_ && builder.estimated_size() < storage_.tuning.table_bytes; key += stride) {
        const Timestamp ts = ts_ + Duration(1 + random_.Below(30'000'000));
        builder.Add({dataset_.Key(key), ts, RowKind::kInline, dataset_.Value(key, stride)});
        builder.CompressDrafts();
      }
      const BuiltTable table = std::move(builder).Finish();
      const Status created = co_await storage_.store->Create(
          ObjectName(ObjectKind::kTable, table.info.id), table.bytes, Lane::kBulk);
      INVARIANT(created.ok(), created.error().message);
      run.tables.push_back(table.info);
    }
    ts_ = ts_ + 30s;
    co_return run;
  }

  // Four runs under one generation.
  Task<ViewPtr> BuildView() {
    Manifest manifest;
    std::vector<Run>& runs = manifest.tree.row_runs;
    for (const size_t stride : {1, 7, 47, 53}) runs.insert(runs.begin(), co_await WriteRun(stride));
    const TableInfo& table = runs.back().tables.front();
    fmt::print("{:<34}{:>8} bytes\n", "stored row", table.size / table.rows);

    const auto generation = std::make_shared<Generation>(ts_);
    Fill(*generation, DrawKeys(rows_, 0.7, rows_ / 100));
    const auto checkpoint = std::make_shared<Checkpoint>(storage_, manifest);
    co_await checkpoint->Warm({storage_, {}});
    co_return std::make_shared<View>(View{.checkpoint = checkpoint,
                                          .generations = {generation},
                                          .state = std::make_shared<ClusterState>(),
                                          .applied = {ts_}});
  }

  // The first half of the keys warms the cache. A quarter of the reads are of the past.
  Task<> MeasureReads(std::string_view what, const View& view, std::vector<std::string> keys,
                      size_t group_size) {
    std::vector<RowBuffer> buffers(group_size);
    Stopwatch stopwatch;
    for (size_t next = 0; next < keys.size();) {
      if (next == kReads) stopwatch = {};
      boost::container::static_vector<Search, Search::kGroupSize> searches;
      Search::Group group;
      for (RowBuffer& buffer : buffers) {
        const Timestamp at =
            view.applied_ts() - Duration(next % 4 == 0 ? random_.Below(50'000'000) : 0);
        group.push_back(&searches.emplace_back(view, Space::kRows, keys[next++], at, &buffer));
      }
      Search::Advance(group);
      for (Search& search : searches) {
        if (!search.over()) co_await search.Finish();
        INVARIANT(search.outcome()->has_value(), "every key has a row");
      }
    }
    stopwatch.Report(fmt::format("read, {}, {} at a time", what, group_size), kReads);
  }

  Task<> MeasureScan(std::string_view what, const Snapshot& snapshot, RangeQuery query) const {
    const Stopwatch stopwatch;
    size_t scanned = 0;
    while (true) {
      const Page page = *co_await snapshot.Range(query);
      scanned += page.rows.size();
      if (!page.next) break;
      (query.reverse ? query.range.upper : query.range.lower) = Bound{*page.next, false};
    }
    INVARIANT_EQ(scanned, rows_, "a scan gives every row");
    stopwatch.Report(what, scanned);
  }

  size_t rows_;
  Dataset dataset_{Dataset::Kind::kShipments, rows_, 1};
  SplitMix random_{1};
  std::unique_ptr<Cache> cache_;
  Storage storage_;
  Timestamp ts_{1'800'000'000'000'000};
};

}  // namespace
}  // namespace varve::bench

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> args(argv, argv + argc);
  const auto store = *varve::OpenStore({.url = args.at(1), .create_directory = true});
  const auto number = [&](size_t index, size_t fallback) {
    return index < args.size() ? std::stoul(args[index]) : fallback;
  };
  varve::bench::LayersBench bench(*store, number(2, 2'000'000),
                                  number(3, varve::StorageTuning().block_bytes),
                                  number(4, 128) * varve::kMiB);
  varve::RunTask(bench.Measure());
}
