#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "compaction/index/index_jobs.h"
#include "layers/index/entry.h"

namespace varve {

// Turns rows into the entries that they add and end, on other executors, and puts those in order.
class EntryMaker {
 public:
  // What each key's oldest row follows.
  enum class Before : uint8_t { kNothing, kRowOfBase };

  // It leaves out the keys that `progress`, which has an element for each index, does not cover.
  // The indexes must be in order of id.
  EntryMaker(IndexTools tools, const Job& job, std::vector<IndexDefinition> indexes,
             std::vector<IndexProgress> progress, Before before);
  ~EntryMaker();

  // Copies the row. They must come by key, then newest first.
  void Add(const RowView& row);
  // If so, call Advance before the next row.
  bool due() const { return due_; }
  // Fails if the job is cancelled, or the store does not answer.
  Task<Status> Advance();
  // Call once. The cursor never waits.
  Task<Result<std::unique_ptr<RowCursor>>> Finish();

 private:
  class Cursor;
  struct Plan;
  struct Slice;

  struct Entry {
    size_t index = 0;  // Its place in the plan.
    Term term = kNoTerm;
    RowView row;  // With the row's key.
  };
  using Made = std::vector<Entry>;

  // The entries of one index whose terms share a first byte, in the order in which they came. One
  // is usually small enough to be sorted and read within the processor's cache.
  struct Bucket {
    struct Item {
      Term term = kNoTerm;
      Timestamp ts;
      size_t key_offset = 0;
      uint32_t key_size = 0;
      RowKind kind = RowKind::kInline;
    };

    std::vector<Item> items;
    std::string keys;
  };

  static Task<Result<Made>> Make(std::shared_ptr<const Plan> plan, std::shared_ptr<Slice> slice);
  // With the newest View. An entry with kUnreadTerm shows that some row could not be read.
  static Task<Result<Made>> TryToMake(const Plan& plan, const Slice& slice);
  void SendSlice();
  Task<Status> Receive(size_t most_left);

  const Job& job_;
  std::shared_ptr<const Plan> plan_;
  std::shared_ptr<Slice> open_;
  bool due_ = false;
  size_t slices_ = 0;
  // What is made points into its slice.
  std::deque<std::pair<std::shared_ptr<Slice>, Future<Result<Made>>>> sent_;
  std::vector<Bucket> buckets_;  // In order.
};

}  // namespace varve
