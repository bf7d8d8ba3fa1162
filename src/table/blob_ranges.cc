#include "table/blob_ranges.h"

#include <algorithm>
#include <numeric>

#include "table/blob_format.h"

namespace varve {
namespace {

constexpr uint64_t kRangeBytes = 4 * kMiB;

}  // namespace

Piece PieceOf(const BlobPointer& pointer) {
  return {ObjectKind::kBlob, pointer.blob, pointer.blob_size, pointer.offset,
          StoredValueSize(pointer.value_size)};
}

std::vector<BlobRange> BlobRangesOf(std::span<const BlobPointer> pointers,
                                    uint64_t most_gap_bytes) {
  std::vector<size_t> order(pointers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t i) { return std::pair(pointers[i].blob, pointers[i].offset); });
  std::vector<BlobRange> ranges;
  for (const size_t i : order) {
    const Piece value = PieceOf(pointers[i]);
    const auto near = [&](const Piece& range) {
      return range.object == value.object &&
             value.offset - range.offset <= std::min(range.size + most_gap_bytes, kRangeBytes);
    };
    if (ranges.empty() || !near(ranges.back().piece)) ranges.push_back({value});
    Piece& range = ranges.back().piece;
    range.size = std::max(range.size, value.offset + value.size - range.offset);
    ranges.back().values.push_back(i);
  }
  return ranges;
}

}  // namespace varve
