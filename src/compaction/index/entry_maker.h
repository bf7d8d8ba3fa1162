#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "compaction/index/index_jobs.h"
#include "layers/arena.h"
#include "layers/index/entry.h"

namespace varve {

// Turns rows into the entries that they add and end, on other executors, and puts those in order.
class EntryMaker {
 public:
  // What each key's oldest row follows.
  enum class Before : uint8_t { kNothing, kRowOfBase };

  // It leaves out the keys that `progress`, which has an element for each index, does not cover.
  EntryMaker(IndexTools tools, const Job& job, std::vector<IndexDefinition> indexes,
             std::vector<IndexProgress> progress, Before before);
  ~EntryMaker();

  // Copies the row. They must come by key, then newest first.
  void Add(const RowView& row);
  // If so, call Advance before the next row.
  bool due() const { return due_; }
  // Fails if the job is cancelled, or the store does not answer.
  Task<Status> Advance();
  // The cursor never waits, and must not outlive this.
  Task<Result<std::unique_ptr<RowCursor>>> Finish();

 private:
  class Cursor;
  struct Plan;
  struct Slice;

  // Those of one index and term are chained, in the order in which they came.
  struct Entry {
    std::string_view row_key;
    Timestamp ts;
    RowKind kind = RowKind::kInline;
    const Entry* next = nullptr;
  };
  struct Chain {
    const Entry* first = nullptr;
    Entry* last = nullptr;
  };
  using Head = std::pair<IndexId, Term>;
  using Made = std::vector<std::pair<Head, Entry>>;

  static Task<Result<Made>> Make(std::shared_ptr<const Plan> plan, std::shared_ptr<Slice> slice);
  void SendSlice();
  Task<Status> Receive(size_t most_left);

  const Job& job_;
  std::shared_ptr<const Plan> plan_;
  std::shared_ptr<Slice> open_;
  bool due_ = false;
  size_t slices_ = 0;
  // What is made points into its slice.
  std::deque<std::pair<std::shared_ptr<Slice>, Future<Result<Made>>>> sent_;

  Arena keys_;
  std::deque<Entry> entries_;
  absl::btree_map<Head, Chain> chains_;
};

}  // namespace varve
