#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace varve {

enum class ObjectKind : uint8_t { kTable, kBlob, kLast = kBlob };

// Names a table or a blob. The ticket is a timestamp that the uploader had applied when it began.
// Once a checkpoint has closed a ticket, no new reference to its objects can appear, so those that
// the checkpoint does not use are garbage.
struct ObjectId {
  Timestamp ticket;
  uint64_t nonce = 0;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;

  template <typename H>
  friend H AbslHashValue(H state, const ObjectId& id) {
    return H::combine(std::move(state), id.ticket, id.nonce);
  }
};

// "tables/" or "blobs/".
std::string_view ObjectPrefix(ObjectKind kind);
// Names sort by ticket.
std::string ObjectName(ObjectKind kind, ObjectId id);
// The same, without allocating.
using NameBuffer = std::array<char, 128>;
std::string_view ObjectName(ObjectKind kind, ObjectId id, NameBuffer& buffer);
std::optional<ObjectId> ParseObjectName(ObjectKind kind, std::string_view name);

// The 16 hexadecimal digits at `offset` in an object's name.
std::optional<uint64_t> HexField(std::string_view name, size_t offset);

}  // namespace varve
