#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/limits.h"
#include "base/types.h"
#include "store/object_id.h"

namespace varve {

enum class RowKind : uint8_t {
  kDelete,   // No payload, unless it only clears away a row that had expired: then, when that was.
  kInline,   // The payload is the value.
  kPointer,  // The payload is an encoded BlobPointer.
  // From format 4. The same two, after a header and its size.
  kInlineWithHeader,
  kPointerWithHeader,
  kLast = kPointerWithHeader,
};

// A row's header holds what the cluster knows of a version apart from its value. It stays in the
// row wherever the value moves, and no read returns it as part of the value. It is a series of
// fields in the order of their tags, each a byte of tag and then bytes that the tag explains.
inline constexpr size_t kMaxRowHeaderBytes = 4 * kKiB;
inline constexpr size_t kRowHeaderSizeBytes = 2;
// The first field, if the row has it: the timestamp from which the row counts as deleted.
inline constexpr char kExpiryTag = 1;
inline constexpr size_t kExpiryBytes = 8;

// A timer's key is a row's key behind its expiry, and an entry's is one behind this many bytes.
inline constexpr size_t kEntryHeadBytes = 16;
inline constexpr size_t kMaxStoredKeyBytes = kMaxKeyBytes + std::max(kExpiryBytes, kEntryHeadBytes);

// An expiry of zero is "never".
constexpr bool IsExpiredAt(Timestamp expires_ts, Timestamp ts) {
  return expires_ts != Timestamp{} && expires_ts <= ts;
}

constexpr bool HasHeader(RowKind kind) { return kind > RowKind::kPointer; }

constexpr bool IsPointer(RowKind kind) {
  return kind == RowKind::kPointer || kind == RowKind::kPointerWithHeader;
}

// One version of one key, in memory that something else owns. Rows sort by key, then newest first.
struct RowView {
  // Empty if it has none.
  std::string_view header() const {
    return payload.substr(0, body_offset()).substr(std::min(kRowHeaderSizeBytes, body_offset()));
  }
  // The value, or the encoded BlobPointer.
  std::string_view body() const { return payload.substr(body_offset()); }
  size_t body_offset() const {
    if (!HasHeader(kind) || payload.size() < kRowHeaderSizeBytes) [[likely]]
      return 0;
    const size_t size = static_cast<uint8_t>(payload[0]) | static_cast<uint8_t>(payload[1]) << 8;
    return std::min(kRowHeaderSizeBytes + size, payload.size());
  }
  // Zero if it never expires.
  Timestamp expires_ts() const { return HasHeader(kind) ? ExpiryInHeader() : Timestamp{}; }
  // The fields of its header that follow the expiry.
  std::string_view later_fields() const;
  // For a delete that only clears away an expired row, when that expired. Otherwise zero.
  Timestamp cleared_expiry() const;
  Timestamp ExpiryInHeader() const;

  std::string_view key;
  Timestamp ts;
  RowKind kind = RowKind::kDelete;
  std::string_view payload;
};

// Whether a key is present at `ts`, given its newest row at or before then. Every read and every
// condition of a write asks this, and nothing else decides it.
inline bool PresentAt(const RowView& row, Timestamp ts) {
  return row.ts <= ts && row.kind != RowKind::kDelete && !IsExpiredAt(row.expires_ts(), ts);
}

// The same, or the row has expired and the leader has yet to delete it. The change feed still owes
// such a row its delete, so a backup keeps it.
inline bool StoredAt(const RowView& row, Timestamp ts) {
  return row.ts <= ts && row.kind != RowKind::kDelete;
}

// A header with that expiry, unless it is zero, and then the other fields.
std::string HeaderOf(Timestamp expires_ts, std::string_view later_fields);
// The payload of the delete that clears away a row which expired then.
std::string ClearingPayload(Timestamp expires_ts);

// The kind and the payload of a row with this header, which may be empty.
RowKind KindOf(std::string_view header, bool is_pointer);
std::string PayloadOf(std::string_view header, std::string body);

// One version of a key that the caller already knows.
struct Version {
  RowView view() const { return {{}, ts, kind, payload.view()}; }

  Timestamp ts;
  RowKind kind = RowKind::kDelete;
  Bytes payload;
};

// Where a large value's bytes are.
struct BlobPointer {
  ObjectId blob;
  uint64_t blob_size = 0;
  uint64_t offset = 0;
  uint64_t value_size = 0;
};

}  // namespace varve
