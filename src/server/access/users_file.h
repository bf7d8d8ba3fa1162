#pragma once

#include <string_view>
#include <vector>

#include "server/access/user.h"

namespace varve {

inline constexpr size_t kMaxPasswordBytes = 512;
inline constexpr size_t kMaxUsersFileBytes = 1 * kMiB;

// The users in the text of a --users-file, of whom there is at least one. An error names the line
// and the cause, and shows no password.
Result<std::vector<User>> ParseUsers(std::string_view text);

}  // namespace varve
