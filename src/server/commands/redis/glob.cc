#include "server/commands/redis/glob.h"

#include <algorithm>
#include <optional>

namespace varve::resp {
namespace {

constexpr size_t kMaxPatternBytes = 1024;

uint8_t TakeLiteral(std::string_view& pattern) {
  if (pattern.size() >= 2 && pattern.front() == '\\') pattern.remove_prefix(1);
  const auto byte = static_cast<uint8_t>(pattern.front());
  pattern.remove_prefix(1);
  return byte;
}

bool TakeByte(std::string_view& pattern, char byte) {
  if (!pattern.starts_with(byte)) return false;
  pattern.remove_prefix(1);
  return true;
}

// A class that is never closed runs to the end of the pattern.
bool TakeClass(std::string_view& pattern, uint8_t byte) {
  const bool negated = TakeByte(pattern, '^');
  bool found = false;
  while (!pattern.empty() && !TakeByte(pattern, ']')) {
    if (pattern.size() >= 3 && pattern[0] != '\\' && pattern[1] == '-') {
      const auto [low, high] = std::minmax<uint8_t>(
          {static_cast<uint8_t>(pattern[0]), static_cast<uint8_t>(pattern[2])});
      found |= low <= byte && byte <= high;
      pattern.remove_prefix(3);
    } else {
      found |= TakeLiteral(pattern) == byte;
    }
  }
  return found != negated;
}

// Steps over one element that is not a star, and says whether it matches `byte`.
bool TakeElement(std::string_view& pattern, uint8_t byte) {
  if (pattern.empty()) return false;
  if (TakeByte(pattern, '?')) return true;
  return TakeByte(pattern, '[') ? TakeClass(pattern, byte) : TakeLiteral(pattern) == byte;
}

}  // namespace

Status CheckPattern(std::string_view pattern) {
  if (pattern.size() <= kMaxPatternBytes) return kOk;
  return MakeError(ErrorCode::kInvalid, "a pattern may have {} bytes, and this one has {}",
                   kMaxPatternBytes, pattern.size());
}

// After a mismatch it is enough to let the latest star take one byte more.
bool MatchesGlob(std::string_view pattern, std::string_view text) {
  std::optional<std::string_view> after_star;
  std::string_view untaken;
  while (!text.empty()) {
    if (TakeByte(pattern, '*')) {
      if (pattern.empty()) return true;
      after_star = pattern;
      untaken = text;
    } else if (TakeElement(pattern, static_cast<uint8_t>(text.front()))) {
      text.remove_prefix(1);
    } else if (after_star) {
      untaken.remove_prefix(1);
      pattern = *after_star;
      text = untaken;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

std::string GlobPrefix(std::string_view pattern) {
  std::string prefix;
  while (!pattern.empty() && pattern[0] != '*' && pattern[0] != '?' && pattern[0] != '[') {
    prefix.push_back(static_cast<char>(TakeLiteral(pattern)));
  }
  return prefix;
}

}  // namespace varve::resp
