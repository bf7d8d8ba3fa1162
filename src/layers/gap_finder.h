#pragma once

#include <deque>
#include <span>
#include <string>

#include "base/async.h"
#include "layers/view_cell.h"

namespace varve {

// Finds the gaps that deletes leave before a client's scan comes to them. It scans outward from a
// sample of the deleted keys, one page at a time, on another executor. Scattered deletes cost it a
// few seeks for each sample, and a gap one pass. If a read fails, it leaves that gap to the
// clients.
class GapFinder {
 public:
  // One delete is sampled for this many times the tuning's `skip_rows`.
  static constexpr size_t kSampleFactor = 8;

  GapFinder(const ViewCell& views, Executor& background, const StorageTuning& tuning);

  // The View with these rows must be published before this thread next waits.
  void NoteRows(std::span<const RowView> rows);
  // The same for a checkpoint whose rows this node has not applied itself.
  void NoteCheckpoint();

 private:
  // A key that was deleted by `ts`.
  struct Sample {
    std::string key;
    Timestamp ts;
  };

  Task<> Loop();
  Task<> SampleNextTable();
  Task<> Explore(Sample sample);

  const ViewCell& views_;
  Executor& background_;
  size_t sample_gap_;

  std::deque<Sample> samples_;  // Oldest first.
  uint64_t deletes_ = 0;
  Sample last_delete_;
  // The tables of the noted checkpoint that are still to be sampled, newest last.
  std::vector<TableInfo> tables_;
  Signal noted_;
  TaskScope tasks_;
};

}  // namespace varve
