// The replies of CHANGES and CURSOR LIST.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"

namespace varve::client {

struct Change {
  std::string_view key;
  std::optional<std::string_view> value;  // Unset for a delete.
  Timestamp version;
  std::optional<std::string_view> old;
};

struct Changes {
  Bytes reply;  // Owns what the other members point to.
  Timestamp until;
  std::vector<Change> changes;
};

Result<Changes> ParseChanges(Bytes reply, bool with_old);

struct CursorPlace {
  std::string name;
  Timestamp ts;
};

Result<std::vector<CursorPlace>> ParseCursors(std::string_view reply);

}  // namespace varve::client
