#include "cli/client_options.h"

#include "cli/options.h"

namespace varve {

Result<client::Credentials> ClientOptions::LoadCredentials() const {
  if (!user.empty() && password.path.empty()) {
    return Error{ErrorCode::kInvalid, "--user needs --password-file"};
  }
  client::Credentials credentials{.password = password.text, .user = user};
  if (tls || !tls_authority_file.empty()) {
    ASSIGN_OR_RETURN(credentials.tls, TlsContext::Load({.authority_file = tls_authority_file}));
  }
  return credentials;
}

void AddClientOptions(CLI::App& command, ClientOptions& options) {
  const auto is_address = [](const std::string& text) {
    const Result<Address> address = ParseAddress(text);
    return address.ok() ? "" : address.error().message;
  };
  FromEnvironment(command.add_option("--node", options.nodes, "Any node, or several with commas"))
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(is_address)
      ->type_name("HOST:PORT")
      ->default_str(options.nodes.front());
  FromEnvironment(command.add_option("--user", options.user, "Log in as this user"))
      ->type_name("NAME");
  AddSecretOption(command, "--password-file", options.password, "A file that holds the password");
  FromEnvironment(command.add_flag("--tls", options.tls, "Connect with TLS"));
  FromEnvironment(command.add_option("--tls-ca", options.tls_authority_file,
                                     "Connect with TLS, and trust this PEM authority"))
      ->type_name("FILE");
}

}  // namespace varve
