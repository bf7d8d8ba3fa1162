#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "compaction/jobs.h"
#include "layers/snapshot.h"
#include "sim/world/sandbox.h"
#include "table/blob.h"

namespace varve {

// A tree that the test flushes, compacts and sweeps as a leader would, beside a plain multi-version
// map of what was written.
class TestTree {
 public:
  // A job that has finished, and is not yet committed.
  struct Done {
    Timestamp ticket;
    Result<TreeEdit> edit;
    std::optional<Cut> cut;
  };

  explicit TestTree(StorageTuning tuning = {}, uint64_t seed = 1);
  ~TestTree() { box_.Stop(); }

  // A large value goes by way of a blob of its own.
  Timestamp Put(const std::string& key, const std::string& value);
  Timestamp Delete(const std::string& key);
  Timestamp PutToken(const std::string& id);
  // Uploads the values in one blob, whose ticket stays open until each has been committed.
  std::vector<BlobPointer> Upload(const std::vector<std::string>& values);
  Timestamp PutPointer(const std::string& key, const BlobPointer& pointer,
                       const std::string& value);

  Timestamp now() const { return now_; }
  // For the next cut.
  ClusterState& state() { return state_; }

  // As when a leader with other constants takes over.
  void Retune(StorageTuning tuning) {
    storage_.tuning = tuning;
    checkpoint_ = std::make_shared<const Checkpoint>(storage_, checkpoint_->manifest());
  }

  // Compactions then write their steps in this many pieces at once.
  void SetPartThreads(size_t threads) { part_threads_ = threads; }

  Done RunFlush();
  Done RunCompaction(Chore chore = Chore::kMerge);
  // A failed job changes nothing.
  Status Commit(const Done& done);
  Status Sweep() { return box_.Run(varve::Sweep(checkpoint_)); }
  // Flushes, compacts until there is no need, and sweeps. Gives the number of compaction steps.
  int Cycle();
  // The same, with all history below the horizons.
  int CycleWithoutHistory();

  // Reads at the horizon, now and in between agree with the map.
  void ExpectReadsMatch();
  // Scans both ways, and the values and histories of some keys.
  void ExpectReadsMatchAt(Timestamp ts);
  // The tree lists exactly the blobs that its rows point to, with their live bytes.
  void ExpectBlobsCounted();
  // The store holds only what the checkpoint uses.
  void ExpectNoGarbage();

  Result<std::optional<std::string>> Get(const std::string& key);
  bool HasToken(const std::string& id);
  std::vector<TableInfo> Tables(Space space = Space::kRows) const;
  // Random bytes, which do not compress.
  std::string Noise(size_t size);

  const Checkpoint& checkpoint() const { return *checkpoint_; }
  const Tree& tree() const { return checkpoint_->manifest().tree; }
  sim::Random& random() { return box_.world().random(); }
  sim::SimStore& objects() { return box_.objects(); }
  sim::Sandbox& box() { return box_; }
  std::atomic<bool>& cancelled() { return *cancelled_; }
  // The sizes of all the tables that any committed checkpoint has used.
  uint64_t table_bytes_written() const { return table_bytes_written_; }

 private:
  Timestamp Write(Space space, const std::string& key, RowKind kind, std::string_view payload);
  Job NewJob();
  Snapshot At(Timestamp ts) const;
  void ExpectScanMatches(Timestamp ts, bool reverse);
  void ExpectKeyMatches(const std::string& key, Timestamp ts);

  sim::Sandbox box_;
  std::unique_ptr<Cache> cache_;
  Storage storage_;
  std::shared_ptr<std::atomic<bool>> cancelled_ = std::make_shared<std::atomic<bool>>();

  size_t part_threads_ = 0;
  Timestamp now_{1};
  ClusterState state_;
  std::shared_ptr<const Checkpoint> checkpoint_;
  std::vector<std::shared_ptr<const Generation>> sealed_;
  std::shared_ptr<Generation> open_ = std::make_shared<Generation>(Timestamp{});
  std::multiset<Timestamp> job_tickets_;
  std::multiset<Timestamp> blob_tickets_;

  std::map<std::string, std::map<Timestamp, std::optional<std::string>>> history_;
  std::set<ObjectId> tables_seen_;
  uint64_t table_bytes_written_ = 0;
};

}  // namespace varve
