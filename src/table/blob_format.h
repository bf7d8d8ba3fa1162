// A blob's bytes: a header, then each value in chunks, each chunk followed by its checksum.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/result.h"
#include "table/row.h"

namespace varve {

// The unit of checking, and so the least that a read fetches.
inline constexpr size_t kBlobChunkBytes = 32 * kKiB;
inline constexpr size_t kBlobChecksumBytes = sizeof(uint64_t);
inline constexpr size_t kStoredChunkBytes = kBlobChunkBytes + kBlobChecksumBytes;
inline constexpr size_t kBlobHeaderBytes = 8;

// The room that a value takes in its blob. An empty one has one empty chunk.
constexpr uint64_t StoredValueSize(uint64_t value_size) {
  const uint64_t chunks = (value_size + kBlobChunkBytes - 1) / kBlobChunkBytes;
  return value_size + std::max<uint64_t>(chunks, 1) * kBlobChecksumBytes;
}

// The payload of a pointer row. Fails with kCorrupt unless the value lies within its blob.
Result<BlobPointer> DecodeBlobPointer(std::string_view payload);

// Builds one blob in memory. It does no I/O.
class BlobBuilder {
 public:
  // `size` is what the blob will have: its header and the stored size of every value.
  BlobBuilder(ClusterId cluster, ObjectId id, uint64_t size);

  BlobPointer Add(std::string_view value);
  Bytes Finish() &&;

 private:
  ClusterId cluster_;
  ObjectId id_;
  uint64_t size_;
  std::string out_;
};

// Fails with kCorrupt unless `blob` begins with a header that this release can read.
Status CheckBlobHeader(ObjectId id, std::string_view blob);

// Checks consecutive chunks of one value, which lie at `offset` in a blob, and appends their
// contents to `out`. Fails with kCorrupt, naming the blob.
Status OpenChunks(ClusterId cluster, ObjectId id, uint64_t offset, std::string_view stored,
                  std::string& out);

}  // namespace varve
