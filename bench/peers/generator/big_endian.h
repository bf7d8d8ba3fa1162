#pragma once

#include <boost/endian/conversion.hpp>
#include <string>
#include <string_view>

namespace varve::peers {

template <typename Number>
void AppendBigEndian(std::string& out, Number number) {
  boost::endian::native_to_big_inplace(number);
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

inline uint32_t BigEndian32(std::string_view bytes) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace varve::peers
