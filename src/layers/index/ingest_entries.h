#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/async.h"
#include "layers/generation.h"
#include "layers/index/definition.h"
#include "layers/view_cell.h"

namespace varve {

// The entries of one generation's rows, in the indexes that there were when it began. They follow
// the rows a little behind, and none is ever deleted. One thread adds while any number read.
class IngestEntries {
 public:
  explicit IngestEntries(std::vector<IndexDefinition> indexes) : indexes_(std::move(indexes)) {}

  const std::vector<IndexDefinition>& indexes() const { return indexes_; }
  // How many of the rows, in the order of their commits, a cursor that is made later will cover.
  size_t covered() const { return covered_.load(std::memory_order_acquire); }
  std::unique_ptr<RowCursor> NewCursor(const CursorStart& start) const {
    return entries_.NewCursor(Space::kRows, start);
  }
  size_t bytes() const { return entries_.bytes(); }
  // The most that a flush writes for this row: the end of one entry in each index, and another.
  size_t MostFlushedBytes(const RowView& row) const;

  // Covers the next few rows. Fails if the store does not answer for a large value.
  Task<Status> Extend(Storage storage, const CommitOrder& rows);

 private:
  const std::vector<IndexDefinition> indexes_;
  Generation entries_{Timestamp{}};
  std::atomic<size_t> covered_ = 0;
};

// Has another executor extend the entries of a node's generations, so that applying the log waits
// for no parser and for no large value.
class IngestIndexer {
 public:
  IngestIndexer(const ViewCell& views, Executor& background);

  // Call when a generation with entries has gained rows. The View that has the generation must be
  // published before this thread next waits.
  void NoteRows() { noted_.Notify(); }

 private:
  Task<> Loop();

  const ViewCell& views_;
  Executor& background_;
  Signal noted_;
  TaskScope tasks_;
};

}  // namespace varve
