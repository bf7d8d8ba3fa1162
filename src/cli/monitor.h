#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/async.h"
#include "cli/node_process.h"
#include "cli/survey.h"
#include "server/http/http_server.h"

namespace varve {

// A node's HTTP port: the status page, /status.json, /metrics, /livez and /readyz. It runs on the
// main thread's loop, so it answers while the node starts, drains or is overloaded.
class Monitor {
 public:
  // `credentials` log in to the other nodes.
  Monitor(NodeProcess& process, std::unique_ptr<Listener> listener,
          client::Credentials credentials);

 private:
  struct Sighting {
    std::string name;
    Instant at;
  };

  HttpRoutes Routes();
  Task<HttpReply> Page();
  Task<HttpReply> ClusterStatus();
  Task<HttpReply> Metrics();
  Task<HttpReply> Live();
  Task<HttpReply> Ready();
  Task<HttpReply> ReadyFollower();
  Task<> Survey();
  void NoteMembers();
  Task<> WatchMembers();

  NodeProcess& process_;
  Surveyor surveyor_;
  // By address. A node that dies soon leaves the members, and must not leave the page so soon.
  std::map<std::string, Sighting> seen_;
  std::string report_;
  Instant surveyed_at_ = kLongAgo;
  Signal surveyed_;
  TaskScope surveying_;
  TaskScope watching_;
  HttpServer server_;
};

}  // namespace varve
