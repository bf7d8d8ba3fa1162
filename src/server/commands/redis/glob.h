// Redis's patterns: * and ?, [a-z] and [^a-z], and \ to escape.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace varve::resp {

// Fails with kInvalid if the pattern is so long that matching could stall a serving thread.
Status CheckPattern(std::string_view pattern);

// Takes at most about pattern.size() * text.size() steps.
bool MatchesGlob(std::string_view pattern, std::string_view text);

// What every match starts with.
std::string GlobPrefix(std::string_view pattern);

}  // namespace varve::resp
