#pragma once

#include <bit>
#include <memory>
#include <string_view>

#include "base/bytes.h"

namespace varve {

// Makes copies of one payload after another. Each reuses the memory of the last, unless that is
// still held. The copies must stay on one thread.
class RowBuffer {
 public:
  static constexpr size_t kMostKeptBytes = 2048;

  Bytes Copy(std::string_view payload) {
    if (payload.size() > kMostKeptBytes) return Bytes::Copy(payload);
    if (payload.size() > capacity_ || memory_.use_count() != 1) {
      capacity_ = std::bit_ceil(payload.size());
      memory_ = std::make_shared_for_overwrite<char[]>(capacity_);  // NOLINT(*-c-arrays)
    }
    return {memory_, {memory_.get(), payload.copy(memory_.get(), payload.size())}};
  }

 private:
  std::shared_ptr<char[]> memory_;  // NOLINT(*-c-arrays)
  size_t capacity_ = 0;
};

}  // namespace varve
