#include "table/blob_format.h"

#include <array>

#include <boost/endian/conversion.hpp>

#include "base/envelope.h"
#include "base/limits.h"

namespace varve {
namespace {

constexpr std::array<char, kBlobHeaderBytes> kHeader = {'V', 'A', 'R', 'V',
                                                        'E', 'B', 'L', kTableVersion};

// Covers the chunk's place, so that sound bytes from anywhere else fail it.
uint64_t ChunkChecksum(ClusterId cluster, ObjectId id, uint64_t offset, std::string_view chunk) {
  std::string place(kHeader.begin(), kHeader.end());
  EncodeTo(place, id);
  EncodeTo(place, offset);
  return Checksum(chunk, Checksum(place, cluster.value));
}

}  // namespace

Result<BlobPointer> DecodeBlobPointer(std::string_view payload) {
  Result<BlobPointer> pointer = Decode<BlobPointer>(Bytes(nullptr, payload));
  if (!pointer.ok() || pointer->value_size > kMaxValueBytes ||
      pointer->offset > pointer->blob_size ||
      StoredValueSize(pointer->value_size) > pointer->blob_size - pointer->offset) {
    return Error{ErrorCode::kCorrupt, "a row holds a malformed blob pointer"};
  }
  return pointer;
}

BlobBuilder::BlobBuilder(ClusterId cluster, ObjectId id, uint64_t size)
    : cluster_(cluster), id_(id), size_(size) {
  out_.reserve(size);
  out_.append(kHeader.begin(), kHeader.end());
}

BlobPointer BlobBuilder::Add(std::string_view value) {
  const BlobPointer pointer{id_, size_, out_.size(), value.size()};
  do {
    const std::string_view chunk = value.substr(0, kBlobChunkBytes);
    value.remove_prefix(chunk.size());
    std::array<unsigned char, kBlobChecksumBytes> checksum{};
    boost::endian::store_little_u64(checksum.data(),
                                    ChunkChecksum(cluster_, id_, out_.size(), chunk));
    out_.append(chunk).append(checksum.begin(), checksum.end());
  } while (!value.empty());
  return pointer;
}

Bytes BlobBuilder::Finish() && {
  INVARIANT_EQ(out_.size(), size_, "a blob has the size that its pointers state");
  return Bytes(std::move(out_));
}

Status CheckBlobHeader(ObjectId id, std::string_view blob) {
  if (blob.starts_with(std::string_view(kHeader.data(), kHeader.size()))) return kOk;
  return MakeError(ErrorCode::kCorrupt, "{} is not a blob of format version {}",
                   ObjectName(ObjectKind::kBlob, id), kTableVersion);
}

Status OpenChunks(ClusterId cluster, ObjectId id, uint64_t offset, std::string_view stored,
                  std::string& out) {
  do {
    const size_t size = std::min(stored.size(), kStoredChunkBytes);
    const std::string_view chunk = stored.substr(0, size - kBlobChecksumBytes);
    if (size < kBlobChecksumBytes ||
        boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(chunk.end())) !=
            ChunkChecksum(cluster, id, offset, chunk)) {
      return MakeError(ErrorCode::kCorrupt, "{} fails its checksum at offset {}",
                       ObjectName(ObjectKind::kBlob, id), offset);
    }
    out.append(chunk);
    stored.remove_prefix(size);
    offset += size;
  } while (!stored.empty());
  return kOk;
}

}  // namespace varve
