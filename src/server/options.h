#pragma once

#include <string>

#include "base/types.h"
#include "net/tls.h"

namespace varve {

struct ServerOptions {
  std::string password;  // Empty for none.
  TlsContextPtr tls;     // Null for plain TCP.
  size_t max_connections = 30'000;
  // Bounds what all connections together hold in requests, queued commands and unread replies.
  size_t buffer_bytes = 1 * kGiB;
};

}  // namespace varve
