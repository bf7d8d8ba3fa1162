#include "server/access/users_file.h"

#include <algorithm>
#include <map>

#include <toml++/toml.h>

#include "server/access/ownership.h"

namespace varve {
namespace {

constexpr size_t kMaxNameBytes = 64;

template <typename... Args>
Error At(const toml::node& node, fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(ErrorCode::kInvalid, "line {}: {}", node.source().begin.line,
                   fmt::format(format, std::forward<Args>(args)...));
}

Result<toml::table> ParseToml(std::string_view text) try {
  return toml::parse(text);
} catch (const toml::parse_error& error) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return Error{ErrorCode::kInvalid, "it is in UTF-16. Save it as UTF-8"};
  }
  // What the parser saw may be part of a password.
  const std::string_view cause = error.description();
  return MakeError(ErrorCode::kInvalid,
                   "line {} is not TOML, which is UTF-8 with text in straight quotes: {}",
                   error.source().begin.line, cause.substr(0, cause.find(", saw")));
}

// CLIENT LIST parts its fields with spaces, and HTTP a name from its password with a colon.
bool IsName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes &&
         std::ranges::none_of(name, [](uint8_t byte) { return byte <= ' ' || byte == ':'; });
}

Result<UserRole> ParseRole(const toml::node& node) {
  for (const UserRole role : {UserRole::kRead, UserRole::kWrite, UserRole::kAdmin}) {
    if (node.value<std::string_view>() == NameOf(role)) return role;
  }
  return At(node, R"(role must be "read", "write" or "admin")");
}

Result<std::vector<std::string>> ParseList(std::string_view key, const toml::node& node,
                                           size_t most_bytes) {
  const toml::array* items = node.as_array();
  if (items == nullptr) return At(node, R"({0} must be a list, as in {0} = ["..."])", key);
  std::vector<std::string> texts;
  for (const toml::node& item : *items) {
    std::string text = item.value_or(std::string());
    if (text.empty() || text.size() > most_bytes) {
      return At(item, "each of the {} must be 1 to {} bytes in quotes", key, most_bytes);
    }
    texts.push_back(std::move(text));
  }
  return texts;
}

// A key that is mistyped must not be skipped, since a user with no `prefixes` reaches all keys.
Status ParseField(std::string_view key, const toml::node& node, User& user) {
  if (key == "role") {
    ASSIGN_OR_RETURN(user.role, ParseRole(node));
  } else if (key == "passwords") {
    ASSIGN_OR_RETURN(user.passwords, ParseList(key, node, kMaxPasswordBytes));
  } else if (key == "prefixes") {
    ASSIGN_OR_RETURN(user.prefixes, ParseList(key, node, kMaxKeyBytes));
  } else if (node.is_table()) {
    return At(node,
              R"(a user's table lies in no other: write [{1}], or ["{0}.{1}"] if that is the name)",
              user.name, key);
  } else {
    return At(node, "a user has role, passwords and prefixes, and no {}", Quoted(key));
  }
  return kOk;
}

Result<User> ParseUser(std::string_view name, const toml::node& node) {
  const toml::table* fields = node.as_table();
  if (fields == nullptr) return At(node, "each user needs a table of its own, headed [NAME]");
  if (!IsName(name)) {
    return At(node, "a user's name has 1 to {} bytes, and no space or colon", kMaxNameBytes);
  }
  User user{std::string(name)};
  for (const auto& [key, value] : *fields) RETURN_IF_ERROR(ParseField(key.str(), value, user));
  if (user.role == UserRole::kNone) return At(node, "user {} has no role", Quoted(name));
  if (user.passwords.empty()) return At(node, "user {} has no passwords", Quoted(name));
  return user;
}

}  // namespace

Result<std::vector<User>> ParseUsers(std::string_view text) {
  if (text.size() > kMaxUsersFileBytes) {
    return MakeError(ErrorCode::kInvalid, "it has over {} bytes", kMaxUsersFileBytes);
  }
  ASSIGN_OR_RETURN(const toml::table file, ParseToml(text));
  std::vector<User> users;
  std::map<uint32_t, std::string_view> by_mark;
  for (const auto& [name, node] : file) {
    ASSIGN_OR_RETURN(users.emplace_back(), ParseUser(name.str(), node));
    if (const auto [other, is_new] = by_mark.emplace(PinMarkOf(name.str()), name.str()); !is_new) {
      return At(node, "the names {} and {} hash alike, so they would share pins. Change one",
                Quoted(other->second), Quoted(name.str()));
    }
  }
  if (users.empty()) return Error{ErrorCode::kInvalid, "it has no users"};
  return users;
}

}  // namespace varve
