#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "base/result.h"

namespace varve {

// An option's file, and what it held when it was last read. Both are empty without the option.
struct SecretFile {
  std::string path;
  std::string text;
};

// At most `most_bytes` + 1 bytes, so that the caller can tell a file that is too large.
Result<std::string> ReadSecretFile(const std::string& path, size_t most_bytes);
// The whole file, but for a line ending at its end.
Result<std::string> ReadPassword(const std::string& path);

// An option that names a file with a password in it, and may come from the environment.
CLI::Option* AddSecretOption(CLI::App& command, const std::string& flag, SecretFile& file,
                             const std::string& help);

}  // namespace varve
