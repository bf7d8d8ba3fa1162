// Takes 3 TB of simulated documents through the real flushes, compactions, manifests, pickups and
// sweeps. `bench/scale/run shape` runs it, and reads its lines of a name, a value and a unit.
//
//   shape_bench EMPTY_DIRECTORY DOCUMENTS INTERVALS
#include <sys/resource.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/counter.h"
#include "base/split_mix.h"
#include "bench/workload/dataset.h"
#include "derived_blob_store.h"
#include "flow/tuning.h"
#include "job_driver.h"
#include "net/event_loop.h"
#include "store/open_store.h"
#include "table/blob_format.h"

namespace varve::bench {
namespace {

constexpr size_t kDocumentBytes = DerivedBlobStore::kDocumentBytes;
// 250 a second for 30 s. Spread over sixteen nodes, each is an upload of its own.
constexpr size_t kWritesInAnInterval = 7500;
constexpr size_t kCheckedKeysOfAKind = 100;

void Print(std::string_view name, auto value, std::string_view unit = "") {
  fmt::print("{}\t{}\t{}\n", name, value, unit);
  std::fflush(stdout);
}

double TotalGiB(std::string_view counter) {
  return static_cast<double>(
             (*std::ranges::find(Counter::All(), counter, &Counter::name))->total()) /
         kGiB;
}

class Shape {
 public:
  Shape(Store& directory, uint64_t documents)
      : keys_(Dataset::Kind::kDocuments, documents, 0),
        store_(directory, {}),
        cache_(*Cache::Open(store_, {}, {})),
        driver_({&store_, cache_.get()}) {}

  Task<Status> Run(size_t intervals) {
    CO_RETURN_IF_ERROR(co_await Load());
    CO_RETURN_IF_ERROR(co_await Report("loaded"));
    CO_RETURN_IF_ERROR(co_await Overwrite(intervals));
    CO_RETURN_IF_ERROR(co_await Report("overwritten"));
    CO_RETURN_IF_ERROR(co_await DeleteAQuarter());
    CO_RETURN_IF_ERROR(co_await Report("a quarter deleted"));
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    Print("peak memory, with a cache of 1 GiB", usage.ru_maxrss / 1024, "MiB");
    co_return kOk;
  }

 private:
  // Puts `count` documents that share an upload, at consecutive keys.
  void Put(uint64_t key, size_t count) {
    for (const BlobPointer& pointer : store_.Upload(driver_.now() + 1us, next_serial_, count)) {
      driver_.Write(keys_.Key(key), RowKind::kPointer, Encode(pointer).view());
      if (const auto checked = checked_.find(key++); checked != checked_.end()) {
        checked->second = next_serial_;
      }
      ++next_serial_;
    }
  }

  Task<Status> Load() {
    for (size_t i = 0; i < kCheckedKeysOfAKind; ++i) checked_[random_.Below(keys_.size())];
    constexpr uint64_t kFullBlob = StorageTuning{}.blob_bytes / kDocumentBytes;
    for (uint64_t key = 0; key < keys_.size(); key += kFullBlob) {
      Put(key, std::min(kFullBlob, keys_.size() - key));
      if (driver_.ingest_bytes() >= Tuning{}.generation_bytes) {
        CO_RETURN_IF_ERROR(co_await driver_.Cycle());
      }
    }
    co_return co_await driver_.Cycle();
  }

  Task<Status> Overwrite(size_t intervals) {
    for (size_t write = 1; write <= intervals * kWritesInAnInterval; ++write) {
      const uint64_t key = random_.Below(keys_.size());
      if (random_.Below(intervals * kWritesInAnInterval) < kCheckedKeysOfAKind) checked_[key];
      Put(key, 1);
      if (write % kWritesInAnInterval == 0) CO_RETURN_IF_ERROR(co_await driver_.Cycle());
    }
    co_return kOk;
  }

  Task<Status> DeleteAQuarter() {
    for (uint64_t key = 0; key < keys_.size() / 4; ++key) {
      driver_.Write(keys_.Key(key), RowKind::kDelete, "");
      if (checked_.contains(key)) checked_[key].reset();
      if (driver_.ingest_bytes() >= Tuning{}.generation_bytes) {
        CO_RETURN_IF_ERROR(co_await driver_.Cycle());
      }
    }
    // Until the horizon has passed the deletes.
    for (int cycle = 0; cycle < 3; ++cycle) CO_RETURN_IF_ERROR(co_await driver_.Cycle());
    co_return kOk;
  }

  Task<Result<size_t>> CountWrongAnswers() {
    const Snapshot snapshot = driver_.Latest();
    size_t wrong = 0;
    for (const auto& [key, serial] : checked_) {
      CO_ASSIGN_OR_RETURN(const Entry entry, co_await snapshot.Get(keys_.Key(key)));
      wrong += serial ? entry.value.view() != DerivedBlobStore::Document(*serial) : entry.present();
    }
    co_return wrong;
  }

  Task<Status> Report(std::string_view stage) {
    const Tree& tree = driver_.manifest().tree;
    double blob_bytes = 0;
    for (const BlobInfo& blob : tree.blobs) blob_bytes += static_cast<double>(blob.size);
    uint64_t table_bytes = 0;
    for (const varve::Run& run : tree.row_runs) table_bytes += run.bytes();
    CO_ASSIGN_OR_RETURN(const size_t wrong, co_await CountWrongAnswers());
    const JobDriver::Longest longest = driver_.TakeLongest();
    Print(stage, blob_bytes / 1e12, "TB of simulated blobs");
    Print("  wrong answers", wrong);
    Print("  blobs", tree.blobs.size());
    Print("  blobs left unswept", store_.blobs() - tree.blobs.size());
    Print("  tables", table_bytes / kMiB, "MiB");
    Print("  manifest", static_cast<double>(Encode(driver_.manifest()).size()) / kMiB, "MiB");
    Print("  longest flush", longest.flush / 1.0ms, "ms");
    Print("  longest compaction step", longest.compaction / 1.0ms, "ms");
    Print("  longest commit", longest.commit / 1.0ms, "ms");
    Print("  longest pickup", longest.pickup / 1.0ms, "ms");
    Print("  longest sweep", longest.sweep / 1.0ms, "ms");
    Print("  so far, checkpoints", driver_.manifest().ref.id);
    Print("  so far, requests to list blobs", store_.list_requests());
    Print("  so far, tables rewritten", TotalGiB("compaction_written_bytes"), "GiB");
    Print("  so far, blobs rewritten", TotalGiB("blob_rewritten_bytes"), "GiB");
    co_return kOk;
  }

  Dataset keys_;
  DerivedBlobStore store_;
  std::unique_ptr<Cache> cache_;
  JobDriver driver_;
  SplitMix random_{1};
  uint64_t next_serial_ = 0;
  // The serial of each key that is read back, unless it is deleted.
  std::map<uint64_t, std::optional<uint64_t>> checked_;
};

Task<Status> Measure(std::string directory, uint64_t documents, size_t intervals) {
  CO_ASSIGN_OR_RETURN(const auto store, OpenStore({std::move(directory), true}));
  Shape shape(*store, documents);
  co_return co_await shape.Run(intervals);
}

}  // namespace
}  // namespace varve::bench

int main(int count, char** arguments) {
  if (count != 4) {
    fmt::print(stderr, "usage: shape_bench EMPTY_DIRECTORY DOCUMENTS INTERVALS\n");
    return 2;
  }
  const varve::Status done = varve::RunTask(
      varve::bench::Measure(arguments[1], std::stoull(arguments[2]), std::stoull(arguments[3])));
  if (!done.ok()) fmt::print(stderr, "{}\n", done.error());
  return done.ok() ? 0 : 1;
}
