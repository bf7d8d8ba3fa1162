// A Bloom filter that keeps each key's bits within 64 bytes, so that a test reads little memory.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace varve {

uint64_t KeyHash(std::string_view key);

std::string BuildFilter(std::span<const uint64_t> key_hashes);

// True for every key that the filter was built from, and for about one other in 250. Safe on any
// bytes.
bool FilterMayContain(std::string_view filter, uint64_t key_hash);

}  // namespace varve
