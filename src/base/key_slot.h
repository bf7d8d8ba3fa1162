#pragma once

#include <cstddef>
#include <string_view>

#include <boost/crc.hpp>

namespace varve {

// Which of `slots` a key falls in, for the homes of large values. Clients work it out too, so it is
// zlib's CRC-32, which every language has.
inline size_t SlotOfKey(std::string_view key, size_t slots) {
  boost::crc_32_type crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % slots;
}

}  // namespace varve
