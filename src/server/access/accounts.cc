#include "server/access/accounts.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/counter.h"

namespace varve {
namespace {

Counter failed_logins("failed_logins", "Attempts to log in with a wrong user or password");

}  // namespace

bool SameSecret(std::string_view a, std::string_view b) {
  const auto digest = [](std::string_view text) {
    std::array<uint8_t, SHA256_DIGEST_LENGTH> bytes{};
    SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), bytes.data());
    return bytes;
  };
  return CRYPTO_memcmp(digest(a).data(), digest(b).data(), SHA256_DIGEST_LENGTH) == 0;
}

Accounts::Accounts(std::vector<User> users) : open_(users.empty()) { Replace(std::move(users)); }

void Accounts::Replace(std::vector<User> users) {
  const std::lock_guard lock(mutex_);
  const uint64_t version = ++version_;
  const auto before = std::exchange(users_, {});
  for (User& user : users) {
    const auto old = before.find(user.name);
    Listed& listed = users_[user.name];
    listed = {std::make_shared<const User>(std::move(user)),
              old == before.end() ? version : old->second.since_version};
  }
}

std::optional<Accounts::Grant> Accounts::Prove(std::string_view name, PasswordTest is_right) const {
  Grant grant;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = users_.find(name); found != users_.end()) {
      grant = {found->second.user, version()};
    }
  }
  if (open_ && name == kDefaultUser) return Grant{};
  if (grant.user && std::ranges::any_of(grant.user->passwords, is_right)) return grant;
  failed_logins.Add();
  return std::nullopt;
}

std::optional<Accounts::Grant> Accounts::CheckPassword(std::string_view name,
                                                       std::string_view password) const {
  return Prove(name, [password](std::string_view known) { return SameSecret(password, known); });
}

Accounts::Grant Accounts::Renewed(const Grant& grant) const {
  const std::lock_guard lock(mutex_);
  const auto found = users_.find(grant.user->name);
  if (grant.user->role != UserRole::kNone && found != users_.end() &&
      found->second.since_version <= grant.version) {
    return {found->second.user, version()};
  }
  return {std::make_shared<const User>(grant.user->name), version()};
}

const User& Login::Anonymous(const Accounts& accounts) {
  static const User stranger{std::string(kDefaultUser), UserRole::kNone};
  static const User admin{std::string(kDefaultUser), UserRole::kAdmin};
  return accounts.open() ? admin : stranger;
}

}  // namespace varve
