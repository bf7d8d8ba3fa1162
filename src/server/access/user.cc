#include "server/access/user.h"

#include <algorithm>

namespace varve {
namespace {

// Whether no key that the bound admits sorts after all those with the prefix.
bool EndsWithin(const Bound& upper, const std::string& prefix) {
  if (upper.key < prefix || upper.key.starts_with(prefix)) return true;
  // Or it is the first string after them, and is left out.
  const size_t last = prefix.find_last_not_of('\xff');
  return !upper.inclusive && last != std::string::npos &&
         upper.key == prefix.substr(0, last) + static_cast<char>(prefix[last] + 1);
}

bool LiesWithin(const KeyRange& range, const std::string& prefix) {
  if (range.prefix.starts_with(prefix)) return true;
  return range.lower && range.lower->key >= prefix && range.upper &&
         EndsWithin(*range.upper, prefix);
}

}  // namespace

std::string_view NameOf(UserRole role) {
  switch (role) {
    case UserRole::kRead:
      return "read";
    case UserRole::kWrite:
      return "write";
    case UserRole::kAdmin:
      return "admin";
    case UserRole::kNone:
      break;
  }
  return "none";
}

bool User::Reaches(std::string_view key) const {
  return !prefixes || std::ranges::any_of(*prefixes, [key](const std::string& prefix) {
    return key.starts_with(prefix);
  });
}

Status User::CheckRole(UserRole needed, std::string_view command) const {
  if (role >= needed) return kOk;
  if (role == UserRole::kNone) {
    return MakeError(ErrorCode::kNoPerm, "user {} has been removed: log in again", Quoted(name));
  }
  return MakeError(ErrorCode::kNoPerm, "user {} has the role {}, and '{}' needs {}", Quoted(name),
                   NameOf(role), command, NameOf(needed));
}

Status User::CheckKey(std::string_view key) const {
  if (Reaches(key)) return kOk;
  return MakeError(ErrorCode::kNoPerm, "{} is outside the prefixes of user {}", Quoted(key),
                   Quoted(name));
}

Status User::CheckRange(const KeyRange& range) const {
  const auto holds = [&range](const std::string& prefix) { return LiesWithin(range, prefix); };
  if (!prefixes || std::ranges::any_of(*prefixes, holds)) return kOk;
  return MakeError(ErrorCode::kNoPerm,
                   "the range is not within one of the prefixes of user {}: give PREFIX, or for "
                   "SCAN a MATCH that starts with one",
                   Quoted(name));
}

Status User::CheckAllKeys(std::string_view command) const {
  if (!prefixes) return kOk;
  return MakeError(ErrorCode::kNoPerm, "'{}' concerns all keys, and user {} has only some prefixes",
                   command, Quoted(name));
}

}  // namespace varve
