#pragma once

#include <string>
#include <vector>

#include "migration/old_record.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {

// A cluster with no nodes yet, in whose store a test writes what release 0.2.0 would have.
// tests/data has that release's real bytes.
class OldCluster : public TestCluster {
 public:
  static constexpr Duration kLease = 2s;

  // It has a leader, which has written nothing.
  explicit OldCluster(uint64_t seed = 1);

  // The slot after the old log's last.
  LogPosition end() const { return end_; }
  // The timestamp of its last batch.
  Timestamp closed() const { return closed_; }

  // Records for that slot. A batch puts `key`, with itself as the value, and leaves the `in_flight`
  // records before it unconfirmed.
  format2::Record Batch(const std::string& key = "", int64_t in_flight = 0);
  format2::Record Fence();

  // These give the record's position.
  LogPosition Append(const format2::Record& record);
  LogPosition Append(const std::string& key, int64_t in_flight = 0) {
    return Append(Batch(key, in_flight));
  }
  void WriteRecord(const format2::Record& record);
  void WriteTwin(const format2::Record& record);
  Bytes Sealed(const format2::Record& record) const;

  // Cuts, commits a checkpoint, writes its root and collects. There must be no rows yet.
  void WriteCheckpoint();

  // Does not wait for it to serve.
  TestNode& StartNode(NodeOptions options = {});

  template <typename T>
  T Await(Task<T> task) {
    TaskScope scope;
    return Pending(*this, Start(scope, std::move(task))).get();
  }
  // The store, as a program that is not a node sees it.
  Store& client() { return *client_; }
  // What `varve verify` reports.
  std::vector<std::string> Damaged();

 private:
  void WriteRoot(Slot cut);

  const std::unique_ptr<Store> client_ = store().Connect(outside());
  LogPosition end_{{}, Slot{1}};
  Timestamp closed_ = World::kGenesis;
  int64_t roots_ = 0;
};

}  // namespace varve::sim
