#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace varve::blob_server {

// An object's bytes, which take no memory where they are long runs of zeros. Under 4 GiB.
class Body {
 public:
  // The bytes from `offset` on are `bytes`, and zeros up to the next extent.
  struct Extent {
    uint64_t offset;
    std::string_view bytes;
  };

  void Append(std::string_view bytes);
  // Gives back the room that more appends would have used.
  void Shrink();

  uint64_t size() const { return size_; }
  uint64_t held_bytes() const { return kept_.size() + (starts_.size() * sizeof(Start)); }
  // What is kept of the bytes from `from` up to `to`, in order. All else there is zeros.
  std::vector<Extent> Extents(uint64_t from, uint64_t to) const;

 private:
  struct Start {
    uint32_t offset;  // In the object.
    uint32_t kept;    // In `kept_`.
  };

  void Keep(uint64_t offset, std::string_view bytes);

  uint64_t size_ = 0;
  std::vector<Start> starts_;
  std::string kept_;
};

}  // namespace varve::blob_server
