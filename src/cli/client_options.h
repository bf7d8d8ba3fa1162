#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "cli/secret_file.h"
#include "client/connection.h"
#include "net/ports.h"

namespace varve {

// How a subcommand reaches a running cluster.
struct ClientOptions {
  std::vector<std::string> nodes = {Address{kDefaultHost, kDefaultPort}.ToString()};
  std::string user;
  SecretFile password;
  bool tls = false;
  std::string tls_authority_file;

  Result<client::Credentials> LoadCredentials() const;
};

// --node, --user, --password-file, --tls and --tls-ca.
void AddClientOptions(CLI::App& command, ClientOptions& options);

}  // namespace varve
