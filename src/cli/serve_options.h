#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "cache/cache.h"
#include "cli/secrets.h"
#include "flow/tuning.h"
#include "net/address.h"
#include "net/ports.h"
#include "net/resources.h"
#include "net/tls.h"
#include "server/options.h"
#include "store/open_store.h"

namespace varve {

struct ServeOptions {
  StoreOptions store{.may_be_unmounted = true};
  std::string name;
  std::string zone;
  std::string log_directory;
  Address listen{kDefaultHost, kDefaultPort};
  // Without a host, these two follow `listen`.
  Address peer_listen;
  Address http_listen;
  std::string advertise;
  size_t threads = std::min<size_t>(UsableCores(), 16);
  size_t fan_out = Tuning().fan_out;
  bool never_lead = false;
  // Spares LATEST, RECENT and ages their round trip. Off, because a virtual machine's clock can
  // stop with it, and its reads would then be stale. Turn it on where CLOCK_BOOTTIME counts every
  // freeze, as on bare metal. See journal/bugs/frozen-clock-stale-reads.md.
  bool trust_clock = false;
  bool trust_host_clock = false;
  CacheOptions cache{.disk_bytes = 10 * kGiB};
  ServerOptions server;
  SecretOptions secrets;
  TlsOptions tls;
  bool http_tls = false;
  std::string log_level = "info";
};

// The options of `serve` that `up` passes on to all of its nodes.
void AddCommonServeOptions(CLI::App& command, ServeOptions& options);

}  // namespace varve
