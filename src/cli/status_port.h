#pragma once

#include <memory>
#include <string>

#include "base/async.h"
#include "cli/node_process.h"
#include "cli/survey.h"
#include "server/http/http_server.h"

namespace varve {

// A node's HTTP port: the status page, /status.json, /metrics, /livez and /readyz. It runs on the
// main thread's loop, so it answers while the node starts, drains or is overloaded.
class StatusPort {
 public:
  // Each is null for plain TCP.
  struct Tls {
    TlsContextPtr served;
    TlsContextPtr dialled;  // For the nodes' client ports.
  };

  StatusPort(NodeProcess& process, std::unique_ptr<Listener> listener, const Secrets& secrets,
             const Tls& tls);

 private:
  HttpRoutes Routes();
  Task<HttpReply> Page();
  Task<HttpReply> ClusterStatus();
  Task<HttpReply> Metrics();
  Task<HttpReply> Live();
  Task<HttpReply> Ready();
  Task<HttpReply> ReadyFollower();
  Task<> Survey();

  NodeProcess& process_;
  const Secrets& secrets_;
  Surveyor surveyor_;
  std::string report_;
  Instant surveyed_at_ = kLongAgo;
  Signal surveyed_;
  TaskScope surveying_;
  HttpServer server_;
};

}  // namespace varve
