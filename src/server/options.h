#pragma once

#include <memory>
#include <string>

#include "base/types.h"

namespace varve {

class TlsContext;

struct ServerOptions {
  std::string password;             // Empty for none.
  std::shared_ptr<TlsContext> tls;  // Null for plain TCP.
  size_t max_connections = 30'000;
  // Bounds what all connections together hold in requests, queued commands and unread replies.
  size_t buffer_bytes = 1 * kGiB;
};

}  // namespace varve
