// The keys of Space::kEntries. An entry says that a row has some values in an index's fields. It
// has no value itself, and a delete ends it. Entries are made from rows, and are never in the log.
#pragma once

#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "layers/index/definition.h"
#include "table/row.h"

namespace varve {

// A hash of those values. Rows that differ may share one, so a lookup checks each row (I1).
using Term = uint64_t;

// The row is in no entry: it is absent, or no object with a scalar in each of the fields.
inline constexpr Term kNoTerm = 0;
// The row's value was lost or damaged, so every lookup must try it.
inline constexpr Term kUnreadTerm = 1;

// With an empty `row_key`, the prefix of all that term's entries.
inline std::string EntryKey(IndexId index, Term term, std::string_view row_key = {}) {
  std::string key(kEntryHeadBytes, '\0');
  auto* head = reinterpret_cast<unsigned char*>(key.data());
  boost::endian::store_big_u64(head, index);
  boost::endian::store_big_u64(head + sizeof(index), term);
  return key.append(row_key);
}

// Zero for a key that is too short to be an entry's.
inline IndexId IndexOfEntry(std::string_view key) {
  if (key.size() < kEntryHeadBytes) return 0;
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()));
}

}  // namespace varve
