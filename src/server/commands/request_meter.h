#pragma once

#include "server/commands/command.h"

namespace varve::resp {

// What the statistics need of a request that has begun.
struct Begun {
  const CommandSpec* spec = nullptr;
  Instant arrived;
  RequestKind kind = RequestKind::kOther;
  // When a read found its timestamp, or a write was ready for the leader.
  Instant midpoint = Instant::max();
};

// What the slow log shows of a request: the starts of its first few words.
Request Excerpt(const Request& request);

// Adds one connection's requests to the node's statistics and slow log. Call it for each as soon as
// its reply has been added.
class RequestMeter {
 public:
  explicit RequestMeter(Client& client) : client_(client) {}

  // `request` may be an excerpt. Without one, the call is never logged.
  void CountCall(const Begun& begun, const Request* request);
  // `spec` is null if there is no command of that name.
  void CountRejection(const CommandSpec* spec);

 private:
  void LogSlow(const Begun& begun, const Request& request, Instant now) const;

  Client& client_;
  Instant last_reply_ = kLongAgo;
};

}  // namespace varve::resp
