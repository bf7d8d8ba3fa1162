#include "cli/secrets.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "cli/file_stamp.h"
#include "net/signature.h"
#include "server/access/users_file.h"

namespace varve {
namespace {

// No users file can have this name.
constexpr std::string_view kNodeUser = ":node";

Result<std::vector<User>> ReadUsers(const SecretOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, ReadSecretFile(options.users_path, kMaxUsersFileBytes));
  Result<std::vector<User>> users = ParseUsers(text);
  if (users.ok() && !options.password.path.empty() &&
      std::ranges::count(*users, kDefaultUser, &User::name) > 0) {
    users = Error{ErrorCode::kInvalid,
                  "it has the user 'default', whom --password-file defines too. Keep one of them"};
  }
  if (users.ok()) return users;
  return MakeError(ErrorCode::kInvalid, "{}: {}", Quoted(options.users_path),
                   users.error().message);
}

// Says whether it tried. A pipe has nothing more to give, and opening it could wait for ever.
template <typename T, typename Read>
bool Reread(std::string_view flag, const std::string& path, T& held, Read read) {
  if (path.empty() || IsPipe(path)) return false;
  if (Result<T> fresh = read(); fresh.ok()) {
    held = *std::move(fresh);
    spdlog::info("SIGHUP: read {} {} again", flag, Quoted(path));
  } else {
    spdlog::warn("SIGHUP: this node keeps its old {}: {}", flag, fresh.error().message);
  }
  return true;
}

bool RereadPassword(std::string_view flag, SecretFile& file) {
  return Reread(flag, file.path, file.text, [&file] { return ReadPassword(file.path); });
}

}  // namespace

Result<std::unique_ptr<Secrets>> Secrets::Load(const SecretOptions& options) {
  std::vector<User> users;
  if (!options.users_path.empty()) {
    ASSIGN_OR_RETURN(users, ReadUsers(options));
  }
  return std::make_unique<Secrets>(options, std::move(users));
}

Secrets::Secrets(SecretOptions options, std::vector<User> users)
    : options_(std::move(options)),
      listed_users_(std::move(users)),
      peer_passwords_(std::make_shared<PeerPasswords>(peer_password())),
      accounts_(std::make_shared<Accounts>(AllUsers())) {}

bool Secrets::Reload() {
  bool tried = RereadPassword("--password-file", options_.password);
  tried |= RereadPassword("--peer-secret-file", options_.peer_secret);
  tried |= Reread("--users-file", options_.users_path, listed_users_,
                  [this] { return ReadUsers(options_); });
  if (peer_passwords_->Set(peer_password())) {
    spdlog::info("peers may still prove the old secret. Once all have the new, send SIGHUP again");
  }
  accounts_->Replace(AllUsers());
  if (tried) spdlog::info("SIGHUP: done");
  return tried;
}

void Secrets::LearnStoreSecret(std::string secret) {
  store_secret_ = std::move(secret);
  accounts_->Replace(AllUsers());
}

// The password comes first, since nodes of 0.4.0 know nothing else.
client::Credentials Secrets::own_login() const {
  if (accounts_->open()) return {};
  std::vector<client::Account> all;
  if (!options_.password.path.empty()) all.push_back({.password = options_.password.text});
  for (const std::string& password : peer_passwords_->all()) {
    all.push_back({std::string(kNodeUser), NodePassword(password)});
  }
  return {.password = all[0].password, .user = all[0].user, .spares = {all.begin() + 1, all.end()}};
}

const std::string& Secrets::peer_password() const {
  return (options_.peer_secret.path.empty() ? options_.password : options_.peer_secret).text;
}

std::string Secrets::NodePassword(const std::string& peer_password) const {
  return Sign(store_secret_, "login" + peer_password);
}

std::vector<User> Secrets::AllUsers() const {
  std::vector<User> users = listed_users_;
  if (!options_.password.path.empty()) {
    users.push_back({std::string(kDefaultUser), UserRole::kAdmin, {options_.password.text}});
  }
  if (users.empty() || store_secret_.empty()) return users;
  User& node = users.emplace_back(std::string(kNodeUser), UserRole::kAdmin);
  for (const std::string& password : peer_passwords_->all()) {
    node.passwords.push_back(NodePassword(password));
  }
  return users;
}

}  // namespace varve
