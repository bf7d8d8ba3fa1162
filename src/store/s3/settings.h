#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "store/s3/keys/keeper.h"

namespace varve {

// Where an s3:// store is, and how to get in.
struct S3Settings {
  // Sends no request, and runs no program.
  static Result<S3Settings> Parse(std::string_view url, const Environment& variables);
  // The same, with this process's variables.
  static Result<S3Settings> Parse(std::string_view url);

  std::string bucket;
  std::string prefix;  // Of every key: empty, or ending in "/".

  std::string scheme;       // "http" or "https".
  std::string host;         // With the port, and with the bucket under virtual addressing.
  std::string server_host;  // The same, but never with the bucket.
  std::string bucket_path;  // "/bucket" under path addressing, and otherwise empty.
  std::string ca_file;      // Empty for the system's.
  // The operator's word that the server has an object on its disks before it answers.
  bool server_syncs = false;
  // Servers that imitate Amazon's S3 take its name too, so that counts only at one of its hosts.
  bool host_is_amazons = false;
  // The operator's word that the server is Amazon's, whatever its host and name, as behind a proxy.
  bool said_to_be_amazons = false;

  std::string region;
  std::shared_ptr<KeyKeeper> keys;  // Every copy of these settings shares it.
};

}  // namespace varve
