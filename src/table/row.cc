#include "table/row.h"

#include "base/invariant.h"

namespace varve {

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
