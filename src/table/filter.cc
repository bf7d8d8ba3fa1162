#include "table/filter.h"

#include "base/envelope.h"

namespace varve {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kLineBits = 8 * kLineBytes;
constexpr size_t kBitsPerKey = 12;
constexpr int kBitsSetByKey = 7;

// Calls `visit` with the byte and the mask of each of the key's bits.
template <typename Visit>
void ForEachBit(size_t filter_size, uint64_t key_hash, Visit visit) {
  const size_t line = ((key_hash >> 32) * (filter_size / kLineBytes)) >> 32;
  uint64_t bits = key_hash * 0x9e3779b97f4a7c15;
  for (int i = 0; i < kBitsSetByKey; ++i, bits /= kLineBits) {
    const size_t bit = bits % kLineBits;
    visit((line * kLineBytes) + (bit / 8), static_cast<char>(1 << (bit % 8)));
  }
}

}  // namespace

uint64_t KeyHash(std::string_view key) { return Checksum(key); }

std::string BuildFilter(std::span<const uint64_t> key_hashes) {
  const size_t lines = ((key_hashes.size() * kBitsPerKey) + kLineBits - 1) / kLineBits;
  std::string filter(lines * kLineBytes, '\0');
  for (const uint64_t hash : key_hashes) {
    ForEachBit(filter.size(), hash, [&](size_t byte, char mask) {
      filter[byte] = static_cast<char>(filter[byte] | mask);
    });
  }
  return filter;
}

bool FilterMayContain(std::string_view filter, uint64_t key_hash) {
  if (filter.size() < kLineBytes) return true;
  bool all_set = true;
  ForEachBit(filter.size(), key_hash,
             [&](size_t byte, char mask) { all_set &= (filter[byte] & mask) != 0; });
  return all_set;
}

}  // namespace varve
