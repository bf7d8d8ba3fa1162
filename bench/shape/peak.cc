// Takes an hour of the main job's writes through the real flushes and compactions, at a hundredth
// of the size, in memory and in virtual time. They keep to the real budget, and to the most that
// the store takes. Every figure is a count, given at full size.
//
//   peak_model DOCUMENTS MOST_MB_PER_SECOND [MINUTES [SEED]]
#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "base/counter.h"
#include "bench/workload/dataset.h"
#include "bench/workload/popularity.h"
#include "compaction/blob_plan.h"
#include "compaction/jobs.h"
#include "derived_blob_store.h"
#include "sim/world/sandbox.h"

namespace varve::bench {
namespace {

constexpr uint64_t kScale = 100;
constexpr uint64_t kRows = 40'000'000 / kScale;
// 25,000 commits a second change about 27,000 rows.
constexpr Duration kTimeBetweenRows = 37us * kScale;
constexpr uint64_t kRowsInAGeneration = 400'000 / kScale;
constexpr Duration kRetention = 60s;
constexpr Duration kPeriod = 15min;
constexpr size_t kReadsInASecond = 100;

constexpr StorageTuning kTuning{.table_bytes = StorageTuning{}.table_bytes / kScale,
                                .blob_bytes = StorageTuning{}.blob_bytes / 10,
                                .small_blobs = StorageTuning{}.small_blobs / kScale,
                                .step_bytes = StorageTuning{}.step_bytes / kScale};

constexpr Tuning kBudgetTuning{
    .budget = {.least_bytes_per_second = BudgetTuning{}.least_bytes_per_second / kScale,
               .backlog_bytes = BudgetTuning{}.backlog_bytes / kScale}};
// A generation's worth in the time that it takes to fill.
constexpr double kInflow =
    1.0 * Tuning{}.generation_bytes / kScale / (kRowsInAGeneration * kTimeBetweenRows / 1.0s);

double Total(std::string_view counter) {
  return static_cast<double>(
      (*std::ranges::find(Counter::All(), counter, &Counter::name))->total());
}

double Compacted() { return Total("compaction_written_bytes") + Total("blob_rewritten_bytes"); }

// One value for each second.
struct Series {
  void Add(auto value) { values.push_back(static_cast<double>(value)); }
  double sum() const { return std::accumulate(values.begin(), values.end(), 0.0); }
  double mean() const { return sum() / static_cast<double>(values.size()); }
  double most() const { return std::ranges::max(values); }
  // The greatest mean of any whole minute.
  double busiest_minute() const {
    double busiest = 0;
    for (auto first = values.begin(); values.end() - first >= 60; ++first) {
      busiest = std::max(busiest, std::accumulate(first, first + 60, 0.0) / 60);
    }
    return busiest;
  }

  std::vector<double> values;
};

class Peak {
 public:
  Peak(uint64_t documents, double bytes_per_second, uint64_t seed)
      : box_(seed),
        random_(seed),
        documents_(Dataset::Kind::kDocuments, documents, seed),
        bytes_per_second_(bytes_per_second) {}
  ~Peak() { box_.Stop(); }

  void Load() {
    constexpr uint64_t kFullBlob = kTuning.blob_bytes / DerivedBlobStore::kDocumentBytes;
    for (uint64_t key = 0; key < documents_.size(); key += kFullBlob) {
      PutDocuments(key, std::min(kFullBlob, documents_.size() - key));
    }
    for (uint64_t key = 0; key < kRows; ++key) {
      WriteShipment(key, RowKind::kInline);
      if (FlushIfFull()) Settle();
    }
    FlushNow();
    Settle();
    live_tables_ = Extent::Of(tree()).row_tables;
  }

  void RunPeriod() {
    period_ = {};
    const double repacked_before = Total("blob_rewritten_bytes");
    for (const Timestamp end = now_ + kPeriod; now_ < end;) {
      const double flushed = Total("flush_written_bytes");
      for (const Timestamp next = now_ + 1s; now_ < next; now_ = now_ + kTimeBetweenRows) {
        WriteAny();
        FlushIfFull();
      }
      period_.flushed.Add(Total("flush_written_bytes") - flushed);
      flush_bytes_ += period_.flushed.values.back();
      period_.written.Add(WriteForASecond());
      Measure();
    }
    const double megabytes = kScale / 1e6;
    const double repacked = Total("blob_rewritten_bytes") - repacked_before;
    fmt::print(
        "{:7.2f} {:5.1f} {:6.1f} {:5.1f} {:6.1f} {:6.1f} {:6} {:5.2f} {:5.2f} {:6.1f} {:5.1f} {:4} "
        "{:6.2f} {:6} {:7}\n",
        (period_.written.sum() - repacked) / period_.flushed.sum(),
        period_.flushed.mean() * megabytes, repacked / (kPeriod / 1s) * megabytes,
        period_.written.mean() * megabytes, period_.written.busiest_minute() * megabytes,
        period_.written.most() * megabytes, period_.steps, period_.tables.mean(),
        period_.tables.most(), period_.store.mean() * megabytes / 1000, period_.runs.mean(),
        period_.runs.most(), period_.runs_read.mean(), period_.table_count.most(),
        period_.small_blobs.most() * kScale);
  }

 private:
  const Tree& tree() const { return checkpoint_->manifest().tree; }
  Timestamp Tick() { return now_ = now_ + 1us; }

  // Noise of a shipment's compressed size: the tables are too small here to judge their
  // compression.
  void WriteShipment(uint64_t key, RowKind kind) {
    written_at_[key] = Tick();
    std::string value(kind == RowKind::kDelete ? 0 : 90 + random_.Below(360), '\0');
    std::ranges::generate(value, [this] { return static_cast<char>(random_.Next()); });
    open_->Add(Space::kRows, {shipments_.Key(key), now_, kind, value});
  }

  void PutDocuments(uint64_t key, size_t count) {
    for (const BlobPointer& pointer : store_.Upload(Tick(), serial_, count)) {
      open_->Add(Space::kRows,
                 {documents_.Key(key++), Tick(), RowKind::kPointer, Encode(pointer).view()});
    }
    serial_ += count;
  }

  // A tenth are deletes, and each deleted key comes back with a later write.
  void WriteAny() {
    ranking_.MoveTo(Timestamp{now_.value / static_cast<int64_t>(kScale)});
    if (documents_.size() > 0 && random_.Chance(0.01)) {
      PutDocuments(Ranking(documents_.size()).Key(Zipf(documents_.size(), 0.7).Draw(random_)), 1);
    } else if (deleted_ && random_.Chance(0.5)) {
      WriteShipment(*std::exchange(deleted_, std::nullopt), RowKind::kInline);
    } else {
      const uint64_t key = ranking_.Key(write_ranks_.Draw(random_));
      const bool deletes = !deleted_ && random_.Chance(0.125);
      if (deletes) deleted_ = key;
      WriteShipment(key, deletes ? RowKind::kDelete : RowKind::kInline);
    }
  }

  bool FlushIfFull() {
    const bool full = ++rows_in_ingest_ >= kRowsInAGeneration;
    if (full) FlushNow();
    return full;
  }

  void FlushNow() {
    rows_in_ingest_ = 0;
    const Cut cut{.time = {Tick()},
                  .state = {.horizon = now_ - kRetention, .closed_blob_ticket = now_}};
    const auto sealed = std::exchange(open_, std::make_shared<Generation>(now_));
    Commit(*box_.Run(Flush({checkpoint_, Tick()}, {sealed}, cut)), cut);
  }

  void Settle() {
    while (NeedsCompaction(*checkpoint_)) {
      Commit(*box_.Run(Compact({checkpoint_, Tick()})), checkpoint_->manifest().cut);
    }
  }

  // A step is worked out at once, and committed when its bytes would have been written. A flush is
  // committed at once, but its bytes go first.
  double WriteForASecond() {
    const Demand demand{.inflow_bytes_per_second = kInflow,
                        .runs_share = static_cast<double>(tree().row_runs.size()) / kTuning.runs};
    const double rate = std::min(bytes_per_second_, budget_.Allow(demand).bytes_per_second);
    double left = rate;
    const auto write = [&](double& bytes) {
      const double written = std::min(left, bytes);
      left -= written;
      bytes -= written;
      return std::chrono::round<Duration>(1.0s * written / rate);
    };
    write(flush_bytes_);
    while (left > 0 && (step_ || BeginStep())) {
      budget_.Charge(chore_, write(step_bytes_));
      if (step_bytes_ > 0) break;
      Commit(*std::exchange(step_, std::nullopt), checkpoint_->manifest().cut);
    }
    return rate - left;
  }

  bool BeginStep() {
    const Backlog backlog = BacklogOf(*checkpoint_);
    budget_.SetBacklog(backlog);
    if (backlog.empty()) return false;
    const double before = Compacted();
    chore_ = budget_.Next();
    step_ticket_ = Tick();
    step_ = *box_.Run(Compact({.base = checkpoint_, .ticket = step_ticket_, .chore = chore_}));
    step_bytes_ = Compacted() - before;
    ++period_.steps;
    return true;
  }

  void Commit(const TreeEdit& edit, const Cut& cut) {
    Manifest next = checkpoint_->manifest();
    next.ref.id = next.ref.id + 1;
    next.cut = cut;
    next.closed_job_ticket = step_ ? step_ticket_ - 1us : now_;
    ApplyEdit(edit, next.tree);
    checkpoint_ = std::make_shared<const Checkpoint>(checkpoint_->storage(), std::move(next));
    INVARIANT(box_.Run(Sweep(checkpoint_)).ok(), "nothing fails here");
  }

  // The runs whose filters a read of the newest version tests, if the key is not in ingest.
  size_t RunsRead(uint64_t number) const {
    const std::string key = shipments_.Key(number);
    size_t runs = 0;
    for (const Run& run : tree().row_runs) {
      const auto table = std::ranges::lower_bound(run.tables, key, {}, &TableInfo::last_key);
      if (table == run.tables.end() || key < table->first_key) continue;
      ++runs;
      if (table->oldest_ts <= written_at_[number]) break;
    }
    return runs;
  }

  void Measure() {
    const Extent extent = Extent::Of(tree());
    period_.tables.Add(static_cast<double>(extent.row_tables) / static_cast<double>(live_tables_));
    period_.store.Add(extent.stored());
    period_.runs.Add(tree().row_runs.size());
    size_t tables = 0;
    for (const Run& run : tree().row_runs) tables += run.tables.size();
    period_.table_count.Add(tables);
    period_.small_blobs.Add(std::ranges::count_if(tree().blobs, [](const BlobInfo& blob) {
      return !blob.repacked && IsSmallBlob(blob.size, kTuning);
    }));
    for (size_t read = 0; read < kReadsInASecond; ++read) {
      const uint64_t key = ranking_.Key(read_ranks_.Draw(random_));
      if (written_at_[key] <= checkpoint_->cut_ts()) period_.runs_read.Add(RunsRead(key));
    }
  }

  sim::Sandbox box_;
  SplitMix random_;
  Dataset shipments_{Dataset::Kind::kShipments, kRows, 1};
  Dataset documents_;
  double bytes_per_second_;
  Ranking ranking_{kRows};
  Zipf write_ranks_{kRows, 0.7};
  Zipf read_ranks_{kRows, 0.99};

  DerivedBlobStore store_{box_.store(), {}};
  std::unique_ptr<Cache> cache_ = *Cache::Open(store_, {}, {.memory_bytes = 1 * kMiB});
  CheckpointPtr checkpoint_ =
      std::make_shared<const Checkpoint>(Storage{&store_, cache_.get(), {}, kTuning}, Manifest{});
  std::shared_ptr<Generation> open_ = std::make_shared<Generation>(Timestamp{});
  Timestamp now_{1'800'000'000'000'000};
  uint64_t rows_in_ingest_ = 0;
  uint64_t serial_ = 0;
  std::vector<Timestamp> written_at_ = std::vector<Timestamp>(kRows);
  std::optional<uint64_t> deleted_;
  uint64_t live_tables_ = 0;

  Budget budget_{kBudgetTuning};
  double flush_bytes_ = 0;  // Still to be written.
  Chore chore_{};
  std::optional<TreeEdit> step_;
  Timestamp step_ticket_;
  double step_bytes_ = 0;  // Still to be written.

  struct {
    Series flushed, written, tables, store, runs, runs_read, table_count, small_blobs;
    size_t steps = 0;
  } period_;
};

}  // namespace
}  // namespace varve::bench

int main(int count, char** arguments) {
  using varve::bench::kScale;
  if (count < 3) {
    fmt::print(stderr, "usage: peak_model DOCUMENTS MOST_MB_PER_SECOND [MINUTES [SEED]]\n");
    return 2;
  }
  varve::bench::Peak peak(std::stoull(arguments[1]) / kScale,
                          std::stod(arguments[2]) * 1e6 / kScale,
                          count > 4 ? std::stoull(arguments[4]) : 1);
  peak.Load();
  fmt::print(
      "        written  MB/s:          all  in the busiest      tables/live  store       runs   "
      "runs   most   small\n"
      "minute /flushed flush repack  mean minute second  steps  mean  most     GB  mean most a "
      "read tables   blobs\n");
  const int minutes = count > 3 ? std::stoi(arguments[3]) : 60;
  for (int minute = 15; minute <= minutes; minute += 15) {
    fmt::print("{:7} ", minute);
    peak.RunPeriod();
  }
}
