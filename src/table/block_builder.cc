#include "table/block_builder.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>

#include <lz4.h>

#include "base/envelope.h"
#include "table/block.h"

namespace varve {
namespace {

// What an entry's four numbers usually take.
constexpr size_t kEntryBytes = 8;

BlockHeader::Column PutColumn(std::string& out, std::span<const uint64_t> numbers) {
  const auto [base, greatest] = std::ranges::minmax(numbers);
  const size_t width = (std::bit_width(greatest - base) + 7) / 8;
  for (const uint64_t number : numbers) {
    for (size_t byte = 0; byte < width; ++byte) {
      out.push_back(static_cast<char>((number - base) >> (8 * byte)));
    }
  }
  return {base, static_cast<uint8_t>(width)};
}

// Compressed only if that saves an eighth, since every read then pays for it.
void PutTail(std::string& out, std::string_view tail) {
  const size_t start = out.size();
  const size_t room = tail.size() * 7 / 8;
  out.resize(start + room);
  const int compressed = LZ4_compress_default(
      tail.data(), out.data() + start, static_cast<int>(tail.size()), static_cast<int>(room));
  out.resize(start + compressed);
  if (compressed == 0) out.append(tail);
}

}  // namespace

void BlockBuilder::Reset(uint64_t offset) {
  keys_.clear();
  key_bounds_.assign(1, 0);
  timestamps_.clear();
  kinds_.clear();
  extent_bounds_.assign(1, offset);
}

void BlockBuilder::Add(std::string_view key, Timestamp ts, RowKind kind, uint64_t end) {
  keys_.append(key);
  key_bounds_.push_back(keys_.size());
  timestamps_.push_back(ts.value);
  kinds_.push_back(static_cast<uint64_t>(kind));
  extent_bounds_.push_back(end);
}

size_t BlockBuilder::head_bytes() const { return keys_.size() + (count() * kEntryBytes); }

std::string_view BlockBuilder::Key(size_t entry) const {
  return std::string_view(keys_).substr(key_bounds_[entry],
                                        key_bounds_[entry + 1] - key_bounds_[entry]);
}

std::string BlockBuilder::Finish(std::string_view tail) const {
  const std::string_view first = Key(0);
  const size_t prefix_size = std::ranges::mismatch(first, Key(count() - 1)).in1 - first.begin();
  std::vector<uint64_t> suffix_bounds = key_bounds_;
  for (size_t entry = 0; entry <= count(); ++entry) suffix_bounds[entry] -= entry * prefix_size;

  std::string out;
  out.reserve(sizeof(BlockHeader) + (2 * head_bytes()) + tail.size());
  out.resize(sizeof(BlockHeader));
  out.append(first.substr(0, prefix_size));
  const BlockHeader header{.version = kTableVersion,
                           .count = count(),
                           .prefix_size = prefix_size,
                           .suffixes_size = suffix_bounds.back(),
                           .tail_size = tail.size(),
                           .suffix_bounds = PutColumn(out, suffix_bounds),
                           .timestamps = PutColumn(out, timestamps_),
                           .kinds = PutColumn(out, kinds_),
                           .extent_bounds = PutColumn(out, extent_bounds_)};
  std::memcpy(out.data(), &header, sizeof(header));
  for (size_t entry = 0; entry < count(); ++entry) out.append(Key(entry).substr(prefix_size));
  PutTail(out, tail);
  return out;
}

}  // namespace varve
