#include "bench/blob_server/body.h"

#include <algorithm>
#include <cstring>

namespace varve::blob_server {
namespace {

// The shortest run of zeros that is looked for.
constexpr size_t kStrideBytes = 256;

// Looks at the stride that `bytes` begins with. The compiler vectorizes this.
bool BeginsEmpty(std::string_view bytes) {
  if (bytes.size() < kStrideBytes) return bytes.find_first_not_of('\0') == std::string_view::npos;
  uint64_t any = 0;
  for (size_t at = 0; at < kStrideBytes; at += sizeof(any)) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], sizeof(word));
    any |= word;
  }
  return any == 0;
}

}  // namespace

void Body::Append(std::string_view bytes) {
  for (size_t at = 0; at < bytes.size(); at += kStrideBytes) {
    const size_t from = at;
    while (at < bytes.size() && !BeginsEmpty(bytes.substr(at))) at += kStrideBytes;
    if (at == from) continue;
    const std::string_view run = bytes.substr(from, at - from);
    const size_t first = run.find_first_not_of('\0');
    Keep(size_ + from + first, run.substr(first, run.find_last_not_of('\0') + 1 - first));
  }
  size_ += bytes.size();
}

void Body::Keep(uint64_t offset, std::string_view bytes) {
  starts_.push_back({static_cast<uint32_t>(offset), static_cast<uint32_t>(kept_.size())});
  kept_.append(bytes);
}

void Body::Shrink() {
  starts_.shrink_to_fit();
  kept_.shrink_to_fit();
}

std::vector<Body::Extent> Body::Extents(uint64_t from, uint64_t to) const {
  auto start = std::ranges::upper_bound(starts_, from, {}, &Start::offset);
  if (start != starts_.begin()) --start;
  std::vector<Extent> extents;
  for (; start != starts_.end() && start->offset < to; ++start) {
    const size_t size = (start + 1 == starts_.end() ? kept_.size() : start[1].kept) - start->kept;
    const uint64_t first = std::max<uint64_t>(from, start->offset);
    const uint64_t end = std::min(to, start->offset + size);
    if (first >= end) continue;
    extents.push_back(
        {first, std::string_view(kept_).substr(start->kept + first - start->offset, end - first)});
  }
  return extents;
}

}  // namespace varve::blob_server
