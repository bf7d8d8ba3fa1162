// Blocking calls to whatever gives out keys. Each ends within about a second of `stop`, and its
// errors repeat nothing that was sent or received.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"

namespace varve {

struct KeyRequest {
  const char* method = "GET";
  std::string url;
  std::vector<std::string> headers;  // Each "name: value".
  std::string body;
  bool may_use_proxy = false;
  std::string ca_file;  // Empty for the system's.
};

struct KeyResponse {
  int status = 0;
  std::string body;
};

// Follows no redirect. Fails with kUnavailable if no whole response comes within 5 s.
Result<KeyResponse> AskServer(const KeyRequest& request, std::stop_token stop);

// What a shell command prints, if it exits with 0 within a minute. Its other streams are closed
// off.
Result<std::string> AskProgram(const std::string& command, const std::stop_token& stop);

}  // namespace varve
