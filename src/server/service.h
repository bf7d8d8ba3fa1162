#pragma once

#include <atomic>
#include <chrono>
#include <vector>

#include "base/memory_budget.h"
#include "base/read_budget.h"
#include "cache/cache.h"
#include "cluster/node.h"
#include "server/alarm.h"
#include "server/client_list.h"
#include "server/info.h"
#include "server/options.h"
#include "server/recent_load.h"
#include "server/request_stats.h"
#include "server/scan_table.h"
#include "server/slow_log.h"

namespace varve::resp {

// The Redis release whose behaviour the plain commands follow. Clients choose features by it.
inline constexpr std::string_view kRedisVersion = "7.0.0";
// The section of INFO that counts all keys, which a user with prefixes is not shown.
inline constexpr std::string_view kKeyspaceSection = "Keyspace";
inline constexpr size_t kMaxScanCursors = 8'192;

// What all of a node's connections share.
struct Service {
  // Any executor may call this.
  std::vector<InfoField> Info() const;

  Node& node;
  const Cache& cache;
  const ServerOptions options;
  const uint16_t port;
  const std::chrono::steady_clock::time_point started = std::chrono::steady_clock::now();
  std::atomic<size_t> connections = 0;
  std::atomic<size_t> blocked = 0;  // Of those.
  std::atomic<int64_t> last_client_id = 0;
  ScanTable scans{kMaxScanCursors, node.self().name};
  MemoryBudget memory{options.buffer_bytes};
  Alarm overflow;  // Rung when `memory` is exceeded.
  ReadBudget reads{memory};
  RequestStats stats;
  RecentLoad load{stats};
  SlowLog slow_log;
  ClientList clients;
};

}  // namespace varve::resp
