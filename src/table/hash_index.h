// A table's hash index leads from a key straight to its data block, in place of the root, an index
// block and a filter. It is only a shortcut: a table may have none, and the tree can always answer.
// It lies between the last index block and the root, as docs/formats.md describes.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "table/block.h"
#include "table/block_builder.h"

namespace varve {

// A checked copy in memory. Copies share it.
class HashIndex {
 public:
  using Word = boost::endian::little_uint32_at;

  // What it knows of a key.
  struct Lead {
    // If false, the key is not in the table.
    bool possible = false;
    // Where the block with its newest row would begin and end. Null if only the tree can tell.
    const Word* bounds = nullptr;
    // Its older rows may go on in later blocks.
    bool continues = false;
  };

  // Four bytes, in slots that are four fifths full.
  static constexpr size_t kBytesPerKey = 5;

  // Where rows are smaller than this, an index would take much of the store and the cache.
  static bool Pays(uint64_t rows, uint64_t stored_bytes) { return stored_bytes / 32 >= rows; }

  // Its place, which is empty if the table has none. Fails with kCorrupt.
  static Result<Piece> Locate(const TableInfo& table, const Block& root);
  // Safe on any bytes. `charge` lives as long as the memory. Fails with kCorrupt.
  static Result<HashIndex> Decode(ClusterId cluster, const Piece& piece, std::string_view stored,
                                  std::shared_ptr<const void> charge = nullptr);

  bool empty() const { return slots_ == nullptr; }
  // These need one that is not empty.
  void Prefetch(uint64_t key_hash) const;
  Lead Find(uint64_t key_hash) const;
  // Where each data block begins, and where the last ends.
  std::span<const Word> bounds() const { return {slots_.get() + slot_count_, blocks_ + 1}; }

 private:
  uint32_t salt_ = 0;
  uint32_t homes_ = 0;
  uint32_t slot_count_ = 0;
  uint32_t blocks_ = 0;
  std::shared_ptr<const Word> slots_;  // The bounds follow them.
};

class HashIndexBuilder {
 public:
  explicit HashIndexBuilder(ObjectId table);

  // Takes each data block in order, with the place in the table where it ends.
  void AddBlock(const BlockBuilder& entries, uint64_t end);

  size_t estimated_size() const;
  // With room for its checksum. Empty if it would not pay, or the table is too large for it.
  std::string Finish() const;

 private:
  struct Key {
    uint64_t hash;
    uint32_t code;
  };

  bool IsWanted() const;

  uint32_t salt_;
  uint64_t rows_ = 0;
  std::vector<Key> keys_;
  std::string last_key_;
  std::vector<uint64_t> bounds_ = {0};
};

}  // namespace varve
