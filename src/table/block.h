// A table is a tree of blocks, three deep: a root, index blocks and data blocks. All have one
// format, which docs/formats.md describes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "cache/cache.h"
#include "table/row.h"
#include "table/table_info.h"

namespace varve {

inline constexpr size_t kBlockChecksumBytes = 8;

// Enough of a data block to hold its header and entries, unless its rows are very small.
inline constexpr size_t kUsualHeadBytes = 192;

// The first number below `count` for which `is_before` is false, or `count`.
template <typename Predicate>
size_t PartitionPoint(size_t count, Predicate is_before) {
  size_t first = 0;
  while (count > 0) {
    const size_t half = count / 2;
    const bool before = is_before(first + half);
    first += before ? half + 1 : 0;
    count = before ? count - half - 1 : half;
  }
  return first;
}

// How a block begins. It locates all the rest, so opening a block touches little memory.
struct BlockHeader {
  struct Column {
    boost::endian::little_uint64_t base;
    uint8_t width;
  };

  boost::endian::little_uint64_t checksum;
  uint8_t version;
  boost::endian::little_uint32_t count;
  boost::endian::little_uint32_t prefix_size;
  boost::endian::little_uint32_t suffixes_size;
  boost::endian::little_uint32_t tail_size;  // When not compressed.
  Column suffix_bounds;
  Column timestamps;
  Column kinds;
  Column extent_bounds;
};
static_assert(sizeof(BlockHeader) == 61);

// Sorted entries, and a tail, in memory that something else owns. An entry is a key, a timestamp, a
// kind and an extent.
//
//   In a data block, it is a row, and its extent is the payload's place in the tail.
//   In an index block, it is a data block's last row and place in the table. The tail is a filter.
//   In the root, it is an index block's last row and place in the table. The tail locates the
//   table's summary.
class Block {
 public:
  // Safe on any bytes. The tail is as stored until Inflate. Fails with kCorrupt.
  static Result<Block> Check(ClusterId cluster, const Piece& piece, std::string_view stored);
  // A PieceDecoder: checks a stored block and decompresses its tail.
  static Result<Bytes> Decode(ClusterId cluster, const Piece& piece, const Bytes& stored);
  // The rest of Decode, for a block that Check has just made from `stored`.
  Result<Bytes> Decoded(const Piece& piece, std::string_view stored) const;
  // Takes what Decode gave.
  static Block Of(std::string_view decoded);

  // Decompresses the tail, if need be, into `buffer`. Fails with kCorrupt.
  Status Inflate(const Piece& piece, std::string& buffer);
  // The same for a data block, as far as the end of this entry's payload. Unless there is nothing
  // to decompress, `scratch` must hold tail_size() bytes.
  Status InflateThrough(const Piece& piece, size_t entry, std::span<char> scratch);

  size_t count() const { return count_; }
  size_t tail_size() const { return tail_size_; }
  std::string_view tail() const { return tail_; }

  // Brings the entries into the processor's cache, ahead of a search.
  void PrefetchEntries() const;
  // The first entry at or after (key, ts), or count().
  size_t LowerBound(std::string_view key, Timestamp ts) const;
  // The same, for a target that is known not to lie before `entry`, and is likely to be near it.
  size_t LowerBoundFrom(size_t entry, std::string_view key, Timestamp ts) const;
  // The first entry with the same key as this one.
  size_t FirstOfKey(size_t entry) const;

  bool SameKey(size_t a, size_t b) const { return Suffix(a) == Suffix(b); }
  bool HasKey(size_t entry, std::string_view key) const {
    return key.starts_with(prefix_) && key.substr(prefix_.size()) == Suffix(entry);
  }
  void CopyKey(size_t entry, std::string& key) const { key.assign(prefix_).append(Suffix(entry)); }

  Timestamp ts(size_t entry) const { return {static_cast<int64_t>(timestamps_[entry])}; }
  RowKind kind(size_t entry) const { return static_cast<RowKind>(kinds_[entry]); }
  // Where the entry's extent begins, which is where the one before it ends. Takes count() too.
  uint64_t offset(size_t entry) const { return extent_bounds_[entry]; }

  bool HasRowHeaders() const;
  // Whether the extents fill the tail, as in a data block.
  bool holds_rows() const { return offset(0) == 0 && offset(count_) == tail_size_; }
  // Needs holds_rows(), and a tail that is not compressed.
  std::string_view Payload(size_t entry) const {
    return tail_.substr(offset(entry), offset(entry + 1) - offset(entry));
  }

 private:
  // Numbers stored as distances from a base, each in the same few bytes.
  class Column {
   public:
    // Consumes a column from the front of `in`. False if there is none.
    bool Parse(const BlockHeader::Column& header, std::string_view& in, size_t count);

    // Loads the 8 bytes that end with the number. The block's header makes room for that.
    uint64_t operator[](size_t index) const {
      if (width_ == 0) return base_;
      const uint64_t word = boost::endian::load_little_u64(data_ + ((index + 1) * width_) - 8);
      return base_ + (word >> (64 - 8 * width_));
    }

   private:
    const unsigned char* data_ = nullptr;
    uint64_t width_ = 0;
    uint64_t base_ = 0;
  };

  bool Parse(std::string_view bytes);
  bool IsWellFormed() const;
  bool IsBefore(size_t entry, std::string_view suffix, Timestamp ts) const;
  Status InflateTo(const Piece& piece, char* out) const;

  std::string_view Suffix(size_t entry) const {
    const uint64_t begin = suffix_bounds_[entry];
    return {suffixes_.data() + begin, suffix_bounds_[entry + 1] - begin};
  }

  uint64_t count_ = 0;
  uint64_t tail_size_ = 0;  // When not compressed.
  Column suffix_bounds_;
  Column timestamps_;
  Column kinds_;
  Column extent_bounds_;
  std::string_view prefix_;  // Of every key.
  std::string_view suffixes_;
  std::string_view tail_;
};

// The checksum of a block at `offset` in a table. It covers all but the block's first 8 bytes,
// which hold it.
uint64_t BlockChecksum(ClusterId cluster, ObjectId table, uint64_t offset, std::string_view block);

// Checks the checksum and the version with which a block or a hash index begins. Fails with
// kCorrupt.
Status CheckSeal(ClusterId cluster, const Piece& piece, std::string_view stored);

inline Piece TablePiece(const TableInfo& table, uint64_t begin, uint64_t end) {
  return {ObjectKind::kTable, table.id, table.size, begin, end - begin};
}

inline Piece RootPiece(const TableInfo& table) {
  return TablePiece(table, table.size - table.root_size, table.size);
}

// The block that an entry of the root or of an index block stands for. Fails with kCorrupt.
Result<Piece> ChildPiece(const TableInfo& table, const Block& parent, size_t entry);

// Says that the block at `piece` has the given fault.
Error DamagedBlock(const Piece& piece, std::string_view fault);

}  // namespace varve
