// A node's users, which may change while it runs, and the one that a connection has logged in as.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "server/access/user.h"

namespace varve {

// The user that a password alone names.
inline constexpr std::string_view kDefaultUser = "default";

// Compares digests, so the time taken tells nothing of a secret, not even its length.
bool SameSecret(std::string_view a, std::string_view b);

// Any thread may use it.
class Accounts {
 public:
  // A user that has been proved, as the list had it at `version`.
  struct Grant {
    std::shared_ptr<const User> user;
    uint64_t version = 0;
  };
  using PasswordTest = absl::FunctionRef<bool(std::string_view password)>;

  // With no users nobody needs to log in, and everybody is an admin. That never changes.
  explicit Accounts(std::vector<User> users = {});

  void Replace(std::vector<User> users);

  bool open() const { return open_; }
  // Rises with each Replace.
  uint64_t version() const { return version_.load(std::memory_order_relaxed); }
  // Nothing, unless one of that user's passwords passes the test.
  std::optional<Grant> Prove(std::string_view name, PasswordTest is_right) const;
  std::optional<Grant> CheckPassword(std::string_view name, std::string_view password) const;
  // The grant with its user's present rights, whatever its passwords now are. A user that has been
  // removed has none, even if its name has since come back.
  Grant Renewed(const Grant& grant) const;

 private:
  struct Listed {
    std::shared_ptr<const User> user;
    uint64_t since_version = 0;
  };

  const bool open_;
  mutable std::mutex mutex_;
  std::map<std::string, Listed, std::less<>> users_;
  std::atomic<uint64_t> version_ = 0;
};

// Who one connection is.
class Login {
 public:
  explicit Login(const Accounts& accounts) : accounts_(accounts) {}

  bool needed() const { return !grant_.user && !accounts_.open(); }
  // It stays valid and the same until one of the calls below.
  const User& user() const { return grant_.user ? *grant_.user : anonymous_; }

  void Begin(Accounts::Grant grant) { grant_ = std::move(grant); }
  void End() { grant_ = {}; }
  // Takes up any change of the users.
  void Refresh() {
    if (grant_.user && grant_.version != accounts_.version()) grant_ = accounts_.Renewed(grant_);
  }

 private:
  static const User& Anonymous(const Accounts& accounts);

  const Accounts& accounts_;
  const User& anonymous_ = Anonymous(accounts_);
  Accounts::Grant grant_;
};

}  // namespace varve
