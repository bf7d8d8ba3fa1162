#include "cli/secret_file.h"

#include <fstream>

#include "cli/options.h"
#include "net/descriptor.h"
#include "server/access/users_file.h"

namespace varve {

Result<std::string> ReadSecretFile(const std::string& path, size_t most_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string text(most_bytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) {
    const std::string cause = SystemMessage();
    return MakeError(ErrorCode::kInvalid, "cannot read {}: {}", Quoted(path), cause);
  }
  text.resize(file.gcount());
  return text;
}

Result<std::string> ReadPassword(const std::string& path) {
  ASSIGN_OR_RETURN(std::string password, ReadSecretFile(path, kMaxPasswordBytes + 2));
  if (password.ends_with('\n')) password.resize(password.size() - 1 - password.ends_with("\r\n"));
  if (password.empty() || password.size() > kMaxPasswordBytes) {
    return MakeError(ErrorCode::kInvalid, "{} must hold a password of 1 to {} bytes", Quoted(path),
                     kMaxPasswordBytes);
  }
  return password;
}

CLI::Option* AddSecretOption(CLI::App& command, const std::string& flag, SecretFile& file,
                             const std::string& help) {
  const auto read = [flag, &file](const std::string& path) {
    Result<std::string> text = ReadPassword(path);
    if (!text.ok()) throw CLI::ValidationError(flag, text.error().message);
    file = {path, *std::move(text)};
  };
  return FromEnvironment(command.add_option_function<std::string>(flag, read, help))
      ->type_name("FILE");
}

}  // namespace varve
