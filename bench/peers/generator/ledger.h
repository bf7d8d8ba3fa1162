#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "generator/values.h"

namespace varve::peers {

// What has been written to each key. A key has at most one write in flight, so its writes have one
// order, no system has to settle a race, and every condition must hold. Shared by all threads.
class Ledger {
 public:
  Ledger(uint32_t rows, uint64_t seed)
      : keys_(bench::Dataset::Kind::kShipments, rows, seed), values_(seed), entries_(rows) {}

  uint32_t rows() const { return entries_.size(); }
  const bench::Dataset& keys() const { return keys_; }
  const Values& values() const { return values_; }

  // False if the key has a write in flight. Writes are numbered from 0, which is the load.
  bool Begin(uint32_t key) { return entries_[key].steps.fetch_or(1) % 2 == 0; }

  void Acknowledge(uint32_t key, int64_t version) {
    entries_[key].version = version;
    ++entries_[key].steps;
  }

  uint32_t acknowledged(uint32_t key) const { return entries_[key].steps / 2; }
  uint32_t begun(uint32_t key) const { return (entries_[key].steps + 1) / 2; }
  // For the key's writer.
  int64_t version(uint32_t key) const { return entries_[key].version; }

  // The system's timestamp for the end of the load, which is what reads of the past ask for.
  int64_t loaded_at() const { return loaded_at_; }
  void MarkLoaded() {
    loaded_at_ = std::ranges::max_element(entries_, {}, &Entry::version)->version;
  }

 private:
  struct Entry {
    std::atomic<uint32_t> steps;  // Two for each write: it begins, and it is acknowledged.
    int64_t version = 0;
  };

  const bench::Dataset keys_;
  const Values values_;
  std::vector<Entry> entries_;
  int64_t loaded_at_ = 0;
};

}  // namespace varve::peers
