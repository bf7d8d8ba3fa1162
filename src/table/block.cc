#include "table/block.h"

#include <algorithm>
#include <array>
#include <memory>

#include <lz4.h>

#include "base/envelope.h"
#include "base/limits.h"
#include "base/prefetch.h"

namespace varve {
namespace {

// No LZ4 stream grows by more, so a false size cannot allocate much.
constexpr uint64_t kMaxInflation = 255;
// Past this, a search touches too little of a block for fetching all of it to pay.
constexpr size_t kMaxPrefetchBytes = 2 * kKiB;

bool TakeBytes(std::string_view& in, uint64_t size, std::string_view& taken) {
  if (size > in.size()) return false;
  taken = in.substr(0, size);
  in.remove_prefix(size);
  return true;
}

}  // namespace

bool Block::Column::Parse(const BlockHeader::Column& header, std::string_view& in, size_t count) {
  base_ = header.base;
  width_ = header.width;
  data_ = reinterpret_cast<const unsigned char*>(in.data());
  std::string_view data;
  return width_ <= sizeof(uint64_t) && TakeBytes(in, count * width_, data);
}

bool Block::Parse(std::string_view bytes) {
  if (bytes.size() < sizeof(BlockHeader)) return false;
  const auto& header = *reinterpret_cast<const BlockHeader*>(bytes.data());
  count_ = header.count;
  tail_size_ = header.tail_size;
  std::string_view in = bytes.substr(sizeof(BlockHeader));
  const bool parsed = count_ > 0 && TakeBytes(in, header.prefix_size, prefix_) &&
                      suffix_bounds_.Parse(header.suffix_bounds, in, count_ + 1) &&
                      timestamps_.Parse(header.timestamps, in, count_) &&
                      kinds_.Parse(header.kinds, in, count_) &&
                      extent_bounds_.Parse(header.extent_bounds, in, count_ + 1) &&
                      TakeBytes(in, header.suffixes_size, suffixes_);
  tail_ = in;
  return parsed;
}

bool Block::IsWellFormed() const {
  if (tail_size_ < tail_.size() || tail_size_ > tail_.size() * kMaxInflation ||
      tail_size_ > LZ4_MAX_INPUT_SIZE) {
    return false;
  }
  for (size_t entry = 0; entry < count_; ++entry) {
    const uint64_t key_end = suffix_bounds_[entry + 1];
    if (suffix_bounds_[entry] > key_end || key_end > suffixes_.size() ||
        prefix_.size() + Suffix(entry).size() > kMaxStoredKeyBytes ||
        offset(entry) > offset(entry + 1) || ts(entry) <= Timestamp{} ||
        kinds_[entry] > static_cast<uint64_t>(RowKind::kLast)) {
      return false;
    }
    if (entry == 0) continue;
    const int order = Suffix(entry - 1).compare(Suffix(entry));
    if (order > 0 || (order == 0 && ts(entry - 1) <= ts(entry))) return false;
  }
  return true;
}

bool Block::HasRowHeaders() const {
  for (size_t entry = 0; entry < count_; ++entry) {
    if (HasHeader(kind(entry))) return true;
  }
  return false;
}

Result<Block> Block::Check(ClusterId cluster, const Piece& piece, std::string_view stored) {
  RETURN_IF_ERROR(CheckSeal(cluster, piece, stored));
  Block block;
  if (!block.Parse(stored) || !block.IsWellFormed()) return DamagedBlock(piece, "is malformed");
  return block;
}

Result<Bytes> Block::Decode(ClusterId cluster, const Piece& piece, const Bytes& stored) {
  ASSIGN_OR_RETURN(const Block block, Check(cluster, piece, stored.view()));
  return block.Decoded(piece, stored.view());
}

Result<Bytes> Block::Decoded(const Piece& piece, std::string_view stored) const {
  const size_t head_size = stored.size() - tail_.size();
  const size_t size = head_size + tail_size_;
  auto decoded = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-c-arrays)
  stored.copy(decoded.get(), head_size);
  RETURN_IF_ERROR(InflateTo(piece, decoded.get() + head_size));
  const std::string_view view(decoded.get(), size);
  return Bytes(std::move(decoded), view);
}

Block Block::Of(std::string_view decoded) {
  Block block;
  const bool parsed = block.Parse(decoded);
  INVARIANT(parsed, "a decoded block has been checked");
  return block;
}

Status Block::Inflate(const Piece& piece, std::string& buffer) {
  if (tail_.size() == tail_size_) return kOk;
  if (buffer.size() < tail_size_) buffer.resize(tail_size_);
  RETURN_IF_ERROR(InflateTo(piece, buffer.data()));
  tail_ = std::string_view(buffer).substr(0, tail_size_);
  return kOk;
}

Status Block::InflateThrough(const Piece& piece, size_t entry, std::span<char> scratch) {
  if (tail_.size() == tail_size_) return kOk;
  INVARIANT(tail_size_ <= scratch.size(), "the scratch holds the tail");
  const auto end = static_cast<int>(offset(entry + 1));
  if (offset(entry) < offset(entry + 1) &&
      LZ4_decompress_safe_partial(tail_.data(), scratch.data(), static_cast<int>(tail_.size()), end,
                                  static_cast<int>(tail_size_)) < end) {
    return DamagedBlock(piece, "does not decompress");
  }
  tail_ = {scratch.data(), tail_size_};
  return kOk;
}

Status Block::InflateTo(const Piece& piece, char* out) const {
  const auto size = static_cast<int>(tail_size_);
  if (tail_.size() == tail_size_) {
    tail_.copy(out, tail_.size());
  } else if (LZ4_decompress_safe(tail_.data(), out, static_cast<int>(tail_.size()), size) != size) {
    return DamagedBlock(piece, "does not decompress");
  }
  return kOk;
}

void Block::PrefetchEntries() const {
  Prefetch(prefix_.data(), std::min<size_t>(suffixes_.end() - prefix_.begin(), kMaxPrefetchBytes));
}

bool Block::IsBefore(size_t entry, std::string_view suffix, Timestamp ts) const {
  const int order = Suffix(entry).compare(suffix);
  return order < 0 || (order == 0 && this->ts(entry) > ts);
}

size_t Block::LowerBound(std::string_view key, Timestamp ts) const {
  if (const int order = key.substr(0, prefix_.size()).compare(prefix_); order != 0) {
    return order < 0 ? 0 : count_;
  }
  key.remove_prefix(prefix_.size());
  return PartitionPoint(count_, [&](size_t entry) { return IsBefore(entry, key, ts); });
}

size_t Block::LowerBoundFrom(size_t entry, std::string_view key, Timestamp ts) const {
  if (key.starts_with(prefix_)) {
    for (const size_t end = std::min<size_t>(entry + 2, count_); entry < end; ++entry) {
      if (!IsBefore(entry, key.substr(prefix_.size()), ts)) return entry;
    }
  }
  return LowerBound(key, ts);
}

size_t Block::FirstOfKey(size_t entry) const {
  if (entry == 0 || !SameKey(entry - 1, entry)) return entry;
  return PartitionPoint(entry, [&](size_t other) { return !SameKey(other, entry); });
}

uint64_t BlockChecksum(ClusterId cluster, ObjectId table, uint64_t offset, std::string_view block) {
  using boost::endian::little_uint64_t;
  const std::array<little_uint64_t, 3> place = {static_cast<uint64_t>(table.ticket.value),
                                                table.nonce, offset};
  const uint64_t seed =
      Checksum({reinterpret_cast<const char*>(place.data()), sizeof(place)}, cluster.value);
  return Checksum(block.substr(kBlockChecksumBytes), seed);
}

Status CheckSeal(ClusterId cluster, const Piece& piece, std::string_view stored) {
  if (stored.size() <= kBlockChecksumBytes ||
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(stored.data())) !=
          BlockChecksum(cluster, piece.object, piece.offset, stored)) {
    return DamagedBlock(piece, "fails its checksum");
  }
  if (const auto version = static_cast<uint8_t>(stored[kBlockChecksumBytes]);
      version != kTableVersion) {
    return DamagedBlock(piece, fmt::format("has format version {}, and this release reads {}",
                                           version, kTableVersion));
  }
  return kOk;
}

Result<Piece> ChildPiece(const TableInfo& table, const Block& parent, size_t entry) {
  const Piece piece = TablePiece(table, parent.offset(entry), parent.offset(entry + 1));
  if (piece.size == 0 || parent.offset(entry + 1) > table.size) {
    return DamagedBlock(piece, "is not within the table");
  }
  return piece;
}

Error DamagedBlock(const Piece& piece, std::string_view fault) {
  return MakeError(ErrorCode::kCorrupt, "the block at byte {} of {} {}", piece.offset,
                   ObjectName(piece.kind, piece.object), fault);
}

}  // namespace varve
