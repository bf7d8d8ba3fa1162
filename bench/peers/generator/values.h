#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bench/workload/dataset.h"

namespace varve::peers {

using bench::WriteId;

// Incompressible values of any size, which cost one copy to make and one comparison to check.
class Values {
 public:
  static constexpr uint32_t kMinBytes = 12;
  static constexpr uint32_t kMaxBytes = 64 << 10;

  explicit Values(uint64_t seed);

  void Make(uint32_t key, WriteId write, uint32_t bytes, std::string& value) const;
  // The write whose value for `key` this is, or nothing if any byte of it is wrong.
  std::optional<WriteId> Identify(uint32_t key, std::string_view value) const;

 private:
  struct Header {
    uint32_t key;
    WriteId write;
    uint32_t bytes;
  };
  static_assert(sizeof(Header) == kMinBytes);

  std::string_view Body(const Header& header) const;

  std::string noise_;
};

}  // namespace varve::peers
