#pragma once

#include <cstddef>
#include <span>
#include <utility>

#include <boost/intrusive/set.hpp>

#include "base/types.h"

namespace varve {

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// Unused ranges of memory, each a whole number of small pages. Neighbours merge. It serves the
// allocator and so cannot allocate: each range's entry lies in the range's own first bytes.
class FreeRanges {
 public:
  using Range = std::span<std::byte>;

  void Add(Range range);
  // Removes the end of the smallest range that is large enough. Empty if none is.
  Range Take(size_t size);
  // Removes whole huge pages that lie side by side, at most `most_bytes` of them. Empty if there
  // are none.
  Range TakeHugePages(size_t most_bytes);

  // The bytes in huge pages that are wholly unused.
  size_t huge_page_bytes() const { return huge_page_bytes_; }
  size_t largest_bytes() const { return by_size_.empty() ? 0 : by_size_.rbegin()->range.size(); }

 private:
  using Hook = boost::intrusive::set_member_hook<>;

  struct Entry {
    Range range;
    Hook by_address;
    Hook by_size;
  };
  struct AddressOf {
    using type = const std::byte*;  // NOLINT(readability-identifier-naming)
    type operator()(const Entry& entry) const { return entry.range.data(); }
  };
  struct SizeOf {
    using type = std::pair<size_t, const std::byte*>;  // NOLINT(readability-identifier-naming)
    type operator()(const Entry& entry) const { return {entry.range.size(), entry.range.data()}; }
  };
  template <Hook Entry::* kHook, typename Key>
  using Index = boost::intrusive::set<Entry, boost::intrusive::member_hook<Entry, Hook, kHook>,
                                      boost::intrusive::key_of_value<Key>>;

  void Insert(Range range);
  Range Remove(Entry& entry);

  Index<&Entry::by_address, AddressOf> by_address_;
  Index<&Entry::by_size, SizeOf> by_size_;
  size_t huge_page_bytes_ = 0;
};

// The whole huge pages inside `range`.
FreeRanges::Range HugePagesIn(FreeRanges::Range range);

}  // namespace varve
