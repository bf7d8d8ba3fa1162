#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "layers/arena.h"
#include "layers/commit_order.h"
#include "layers/key_index.h"
#include "layers/key_tree.h"
#include "layers/space.h"
#include "table/filter.h"
#include "table/row.h"
#include "table/row_cursor.h"

namespace varve {

class IngestEntries;

// About the most that a row takes in a table, with its share of the filter and the index.
inline size_t FlushedBytes(const RowView& row) {
  constexpr size_t kOverheadBytes = 16;
  // The index repeats a key for each block, and a row of this size may fill one.
  constexpr size_t kHalfBlockBytes = 2 * kKiB;
  const size_t bytes = row.key.size() + row.payload.size() + kOverheadBytes;
  return bytes + row.key.size() * std::min(bytes, kHalfBlockBytes) / kHalfBlockBytes;
}

// The committed rows between two cuts, in memory, in each of kLoggedSpaces. One thread adds while
// any number read, without locks. A row never moves or changes while its generation lives.
class Generation {
 public:
  // What its rows will take in the store.
  struct Sizes {
    uint64_t flushed = 0;  // The sum of their FlushedBytes.
    uint64_t in_blobs = 0;
    uint64_t largest_blob = 0;
  };

  explicit Generation(Timestamp after_ts, std::shared_ptr<IngestEntries> entries = nullptr)
      : entries_(std::move(entries)), after_ts_(after_ts) {}

  // Every row is later than this.
  Timestamp after_ts() const { return after_ts_; }
  // The memory held. Any thread may call.
  size_t bytes() const;
  // Only the thread that adds may call, until no more are added.
  const Sizes& sizes() const { return sizes_; }

  // How many keys its rows add, if each key that it first writes was absent before, and each that
  // it first deletes was present. Any thread may call.
  int64_t keys_added() const { return keys_added_.load(std::memory_order_relaxed); }

  // Copies the rows. Each must be newer than its key's other rows. Many at once cost less each,
  // because their misses of the processor's cache overlap.
  void Add(Space space, std::span<const RowView> rows);
  void Add(Space space, const RowView& row) { Add(space, std::span(&row, 1)); }

  // The key's newest row at or before `at`, deletes included.
  std::optional<RowView> Find(Space space, std::string_view key, Timestamp at) const {
    return Find(space, key, KeyHash(key), at);
  }
  std::optional<RowView> Find(Space space, std::string_view key, uint64_t key_hash,
                              Timestamp at) const;
  // A hint that these keys will be wanted. It takes at most KeyTree::kGroupKeys.
  void PrefetchKeys(Space space, std::span<const uint64_t> key_hashes) const;

  // The cursor never waits, and must not outlive the generation. It may or may not see rows that
  // are added while it lives.
  std::unique_ptr<RowCursor> NewCursor(Space space, const CursorStart& start = {}) const;
  // The users' rows, which a node adds in the order of their commits.
  const CommitOrder& commit_order() const { return commit_order_; }
  // Null if there was no index when it began.
  IngestEntries* entries() const { return entries_.get(); }

 private:
  // The keys of one space: in order for scans, and by hash for everything else.
  struct Keys {
    explicit Keys(Arena& arena) : sorted(arena), index(arena) {}

    KeyTree sorted;
    KeyIndex index;
  };

  Keys& KeysOf(Space space) { return spaces_[static_cast<size_t>(space)]; }
  const Keys& KeysOf(Space space) const { return spaces_[static_cast<size_t>(space)]; }
  void AddGroup(Keys& keys, std::span<const RowView> rows);

  // Keys lie apart from rows, so that a search touches few pages.
  Arena key_arena_;
  Arena row_arena_;
  std::array<Keys, kLoggedSpaces.size()> spaces_ = {Keys(key_arena_), Keys(key_arena_),
                                                    Keys(key_arena_)};
  CommitOrder commit_order_{row_arena_};
  const std::shared_ptr<IngestEntries> entries_;
  Timestamp after_ts_;
  Sizes sizes_;
  std::atomic<int64_t> keys_added_ = 0;
};

}  // namespace varve
