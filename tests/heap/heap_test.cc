#include "heap/heap.h"

#include <jemalloc/jemalloc.h>

#include <memory>
#include <random>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "heap/free_ranges.h"

#pragma weak mallctl

namespace varve {
namespace {

using Block = std::unique_ptr<std::byte[]>;  // NOLINT(*-avoid-c-arrays)

Block Allocate(size_t bytes) { return Block(new std::byte[bytes]); }

// The pool can give the system none of these.
size_t BytesOfHugePagesUnder(const std::vector<Block>& blocks) {
  std::set<uintptr_t> pages;
  for (const Block& block : blocks)
    pages.insert(reinterpret_cast<uintptr_t>(block.get()) / kHugePageBytes);
  return pages.size() * kHugePageBytes;
}

// As in a node under steady load: ingest grows in large chunks and is pruned, while a full cache
// replaces its small blocks.
TEST(Heap, SmallBlocksDoNotSpreadThroughWhatLargeOnesFree) {
  if (mallctl == nullptr) GTEST_SKIP() << "a sanitizer has its own allocator";
  PoolHeapPages();
  constexpr size_t kCacheBytes = 32 * kMiB;
  constexpr size_t kBlockBytes = 20 * kKiB;
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::vector<Block> cache(kCacheBytes / kBlockBytes);
  for (Block& block : cache) block = Allocate(kBlockBytes);

  for (int checkpoint = 0; checkpoint < 300; ++checkpoint) {
    std::vector<Block> ingest(32);
    for (Block& chunk : ingest) chunk = Allocate(kMiB);
    for (Block& chunk : ingest) {
      chunk.reset();
      cache[random() % cache.size()] = Allocate(kBlockBytes);
      // Does at once what the allocator does as time passes. Number 4096 stands for every arena.
      ASSERT_EQ(mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0), 0);
      ASSERT_EQ(mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0), 0);
    }
  }
  EXPECT_LE(BytesOfHugePagesUnder(cache), 3 * kCacheBytes);
}

}  // namespace
}  // namespace varve
