#include "server/access/user.h"

#include <algorithm>

#include "layers/course.h"

namespace varve {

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
