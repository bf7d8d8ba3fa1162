#include "store/object_id.h"

#include <charconv>

#include <fmt/compile.h>

namespace varve {

std::string_view ObjectPrefix(ObjectKind kind) {
  return kind == ObjectKind::kTable ? "tables/" : "blobs/";
}

std::string ObjectName(ObjectKind kind, ObjectId id) {
  NameBuffer buffer;
  return std::string(ObjectName(kind, id, buffer));
}

std::string_view ObjectName(ObjectKind kind, ObjectId id, NameBuffer& buffer) {
  return {buffer.data(), fmt::format_to(buffer.data(), FMT_COMPILE("{}{:016x}-{:016x}"),
                                        ObjectPrefix(kind), id.ticket.value, id.nonce)};
}

std::optional<ObjectId> ParseObjectName(ObjectKind kind, std::string_view name) {
  const size_t start = ObjectPrefix(kind).size();
  const ObjectId id{{static_cast<int64_t>(HexField(name, start).value_or(0))},
                    HexField(name, start + 17).value_or(0)};
  if (ObjectName(kind, id) != name) return std::nullopt;
  return id;
}

std::optional<uint64_t> HexField(std::string_view name, size_t offset) {
  constexpr size_t kDigits = 16;
  if (name.size() < offset + kDigits) return std::nullopt;
  const std::string_view digits = name.substr(offset, kDigits);
  uint64_t value = 0;
  if (std::from_chars(digits.begin(), digits.end(), value, 16).ptr != digits.end()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace varve
