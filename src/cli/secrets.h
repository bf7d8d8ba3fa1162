// The files that say whom a node lets in: its users, its password and its peers' secret.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/secret_file.h"
#include "client/connection.h"
#include "net/peer_passwords.h"
#include "server/access/accounts.h"

namespace varve {

struct SecretOptions {
  SecretFile password;
  // Without it peers prove the password, as those of 0.4.0 do.
  SecretFile peer_secret;
  std::string users_path;

  bool guard_clients() const { return !password.path.empty() || !users_path.empty(); }
  bool guard_peers() const { return !password.path.empty() || !peer_secret.path.empty(); }
};

// Use it on one thread. What accounts() and peer_passwords() give may go to any.
class Secrets {
 public:
  static Result<std::unique_ptr<Secrets>> Load(const SecretOptions& options);
  Secrets(SecretOptions options, std::vector<User> users);

  // Reads the files again, and logs what came of each. What a bad one held before stays in force.
  // False if there is no file that can be read again.
  bool Reload();
  // With this the nodes can log in to each other, as the status page needs.
  void LearnStoreSecret(std::string secret);

  std::shared_ptr<const Accounts> accounts() const { return accounts_; }
  std::shared_ptr<const PeerPasswords> peer_passwords() const { return peer_passwords_; }
  // How this node logs in to the others, which may not have had their SIGHUP yet.
  client::Credentials own_login() const;

 private:
  const std::string& peer_password() const;
  std::string NodePassword(const std::string& peer_password) const;
  std::vector<User> AllUsers() const;

  SecretOptions options_;
  std::vector<User> listed_users_;
  std::string store_secret_;
  const std::shared_ptr<PeerPasswords> peer_passwords_;
  const std::shared_ptr<Accounts> accounts_;
};

}  // namespace varve
