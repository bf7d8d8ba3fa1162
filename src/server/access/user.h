// A user, and what its role and its prefixes allow.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "layers/query.h"

namespace varve {

// Each may do all that those before it may.
enum class UserRole : uint8_t {
  kNone,   // Logs in and out.
  kRead,   // Reads, and keeps pins of its own.
  kWrite,  // Changes keys.
  kAdmin,  // Runs the cluster, and looks at other users' requests and pins.
};

// The word that the users file has for it.
std::string_view NameOf(UserRole role);

// Every check fails with kNoPerm, and its message names only what the user sent.
struct User {
  // Whether some keys are beyond its reach.
  bool confined() const { return prefixes.has_value(); }
  bool unlimited() const { return role == UserRole::kAdmin && !confined(); }
  bool Reaches(std::string_view key) const;

  Status CheckRole(UserRole needed, std::string_view command) const;
  Status CheckKey(std::string_view key) const;
  // The range must lie within one prefix. It is never narrowed to fit, so that no answer depends on
  // who asks.
  Status CheckRange(const KeyRange& range) const;
  // For a command that may show or affect any key.
  Status CheckAllKeys(std::string_view command) const;

  std::string name;
  UserRole role = UserRole::kNone;
  std::vector<std::string> passwords;
  // Unset for all keys. None of them is empty.
  std::optional<std::vector<std::string>> prefixes;
};

}  // namespace varve
