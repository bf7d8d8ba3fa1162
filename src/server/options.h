#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/future.h"
#include "base/types.h"
#include "catalog/identity.h"
#include "net/tls.h"
#include "server/access/accounts.h"
#include "server/scan_table.h"

namespace varve {

struct ServerOptions {
  std::shared_ptr<const Accounts> accounts = std::make_shared<Accounts>();
  TlsContextPtr tls;  // Null for plain TCP.
  size_t max_connections = 30'000;
  // Bounds what all connections together hold in requests, queued commands and unread replies.
  size_t buffer_bytes = 1 * kGiB;
  // For INFO, from which `varve backup` learns that this cluster may take over a backup store.
  std::optional<Origin> origin;
  // For INFO. Any thread may call them.
  std::function<bool()> cut_off_from_store = [] { return false; };
  std::function<std::string()> refused_folders = [] { return std::string(); };
  // Asks the node at a client address what one of its SCAN cursors stands for. Any thread may call.
  std::function<Future<Result<std::optional<resp::ScanPosition>>>(std::string address,
                                                                  uint64_t cursor)>
      ask_about_cursor;
};

}  // namespace varve
