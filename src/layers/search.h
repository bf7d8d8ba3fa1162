#pragma once

#include <optional>
#include <string_view>

#include <boost/container/static_vector.hpp>

#include "cache/memory/memory_cache.h"
#include "layers/row_buffer.h"
#include "layers/view.h"
#include "table/lookup.h"

namespace varve {

// The search of a View's layers for a key's newest row at or before a timestamp, deletes included.
// Each layer's rows of a key are newer than the next layer's, so the first row found is the answer.
// The View and the key must outlive it.
class Search {
 public:
  static constexpr size_t kGroupSize = KeyTree::kGroupKeys;
  using Group = boost::container::static_vector<Search*, kGroupSize>;
  using Outcome = Result<std::optional<Version>>;

  // The row that it finds is copied through `buffer`, if there is one.
  Search(const View& view, Space space, std::string_view key, Timestamp at,
         RowBuffer* buffer = nullptr)
      : view_(view), space_(space), lookup_(key, at), buffer_(buffer) {}

  // Takes one node's searches as far as they can go without waiting: through ingest, the memory
  // cache and the kernel's page cache. They go in step, and each prefetches what it needs next
  // while the others work. It allocates only to keep a block that is in demand.
  static void Advance(const Group& searches);
  // Takes this one to its end, and loads the blocks that are not in memory.
  Task<> Finish();

  std::string_view key() const { return lookup_.key(); }
  bool over() const { return outcome_.has_value(); }
  // Of a search that is over. A missing or damaged block is an error.
  Outcome& outcome() { return outcome_.value(); }  // NOLINT(bugprone-unchecked-optional-access)

 private:
  enum class Stage : uint8_t {
    kNew,
    kIngestDone,
    kDescending,
    kMissed,   // The wanted block is not in the memory cache.
    kWaiting,  // Only a load can get it.
    kEnded,
  };

  // Searches of more runs than this choose their tables in several goes.
  static constexpr size_t kTablesAhead = 6;

  static void PrefetchIngest(const Group& searches);
  static void DescendInMemory(const Group& searches);
  static bool DescendOneLevel(const Group& searches, MemoryCache::Reader& memory);

  const Storage& storage() const { return view_.checkpoint->storage(); }
  void SearchIngest();
  void ChooseTables();
  void EnterNextTable();
  void ReadResident();
  void Feed(const Block& block, std::span<char> scratch = {});
  void End(Outcome outcome);
  void Take(const RowView& row);
  void CopyRow();

  const View& view_;
  Space space_;
  Lookup lookup_;
  RowBuffer* buffer_;
  Stage stage_ = Stage::kNew;
  size_t next_run_ = 0;
  // Chosen from the runs before that, and not yet searched. The newest is last.
  boost::container::static_vector<const OpenTable*, kTablesAhead> tables_;
  std::string_view block_;      // The wanted one.
  std::optional<RowView> row_;  // Found, and not yet copied.
  std::optional<Outcome> outcome_;
};

}  // namespace varve
