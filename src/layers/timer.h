// The keys of Space::kTimers. They sort by the time at which a row expires, so the leader finds the
// rows that are due without looking at any other.
#pragma once

#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "table/row.h"

namespace varve {

// With an empty `row_key`, it sorts before every timer that is due at `expires_ts`.
inline std::string TimerKey(Timestamp expires_ts, std::string_view row_key = {}) {
  std::string key(kExpiryBytes, '\0');
  boost::endian::store_big_s64(reinterpret_cast<unsigned char*>(key.data()), expires_ts.value);
  return key.append(row_key);
}

// Zero for a key that is too short to be a timer's.
inline Timestamp TimerDue(std::string_view key) {
  if (key.size() < kExpiryBytes) return {};
  return {boost::endian::load_big_s64(reinterpret_cast<const unsigned char*>(key.data()))};
}

inline std::string_view TimerRowKey(std::string_view key) {
  return key.substr(std::min(kExpiryBytes, key.size()));
}

}  // namespace varve
