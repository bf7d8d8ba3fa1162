#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

namespace varve {

// One line of INFO. The status page and /metrics report the same fields.
struct InfoField {
  std::string_view section;  // "Server", "Memory", "Varve", "Counters" and so on.
  std::string name;          // "varve_lag_ms", "connected_clients".
  std::variant<std::string, int64_t, double> value;
  std::string_view help;
  bool cumulative = false;  // It only rises while the process lives.
  // If set, the field is about that cursor. Only /metrics has it, with this as a label.
  std::string cursor;
};

}  // namespace varve
