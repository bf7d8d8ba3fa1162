#pragma once

#include <memory>

#include "cli/serve_options.h"
#include "cluster/messages/member.h"
#include "net/listener.h"

namespace varve {

// A node's three ports, bound but not yet accepting.
struct NodePorts {
  // Refuses any address but loopback for a port that no secret guards.
  static Result<NodePorts> Open(const ServeOptions& options);

  std::unique_ptr<Listener> client;
  std::unique_ptr<Listener> peer;
  std::unique_ptr<Listener> http;
  // The node as the others will know it.
  Member self;
};

}  // namespace varve
