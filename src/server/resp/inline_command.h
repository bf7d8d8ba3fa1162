#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace varve::resp {

// Splits a line into words as redis-cli does, with both kinds of quotes and their escapes. Fails if
// a quote is left open, or is closed in the middle of a word.
std::optional<std::vector<std::string>> SplitInlineCommand(std::string_view line);

}  // namespace varve::resp
