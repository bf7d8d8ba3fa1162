#include "table/row.h"

#include <boost/endian/conversion.hpp>

#include "base/invariant.h"

namespace varve {
namespace {

std::string StoredExpiry(Timestamp ts) {
  std::string bytes(kExpiryBytes, '\0');
  boost::endian::store_little_s64(reinterpret_cast<unsigned char*>(bytes.data()), ts.value);
  return bytes;
}

Timestamp LoadExpiry(std::string_view bytes) {
  return {boost::endian::load_little_s64(reinterpret_cast<const unsigned char*>(bytes.data()))};
}

bool StartsWithExpiry(std::string_view header) {
  return header.size() > kExpiryBytes && header.front() == kExpiryTag;
}

}  // namespace

Timestamp RowView::ExpiryInHeader() const {
  const std::string_view fields = header();
  return StartsWithExpiry(fields) ? LoadExpiry(fields.substr(1)) : Timestamp{};
}

std::string_view RowView::later_fields() const {
  const std::string_view fields = header();
  return fields.substr(StartsWithExpiry(fields) ? 1 + kExpiryBytes : 0);
}

Timestamp RowView::cleared_expiry() const {
  const bool clears = kind == RowKind::kDelete && payload.size() == kExpiryBytes;
  return clears ? LoadExpiry(payload) : Timestamp{};
}

std::string HeaderOf(Timestamp expires_ts, std::string_view later_fields) {
  if (expires_ts == Timestamp{}) return std::string(later_fields);
  return (kExpiryTag + StoredExpiry(expires_ts)).append(later_fields);
}

std::string ClearingPayload(Timestamp expires_ts) { return StoredExpiry(expires_ts); }

RowKind KindOf(std::string_view header, bool is_pointer) {
  if (header.empty()) return is_pointer ? RowKind::kPointer : RowKind::kInline;
  return is_pointer ? RowKind::kPointerWithHeader : RowKind::kInlineWithHeader;
}

std::string PayloadOf(std::string_view header, std::string body) {
  if (header.empty()) return body;
  INVARIANT_LE(header.size(), size_t{UINT16_MAX}, "a row's header has a size of two bytes");
  std::string payload = {static_cast<char>(header.size()), static_cast<char>(header.size() >> 8)};
  payload.append(header).append(body);
  return payload;
}

}  // namespace varve
