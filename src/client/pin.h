#pragma once

#include <string>

#include "client/client.h"

namespace varve::client {

// Keeps one timestamp readable on every node, by renewing a pin for as long as it lives. The
// renewals use connections of their own, so they wait behind no page. A pin that is destroyed
// without Release expires within its lifetime. One that may have lapsed is taken again, but an
// operator's UNPIN is final.
class Pin {
 public:
  explicit Pin(Client& client, std::chrono::seconds lifetime = 60s)
      : client_(client), lifetime_(lifetime) {}

  // Pins `when` (LATEST, a timestamp, -30s...) and gives its timestamp. Call it once.
  Task<Result<Timestamp>> Take(std::string when);
  Task<Status> Release();

  // Whether the cluster has promised to keep the timestamp readable until now.
  bool held() const { return Now() < expiry_; }

 private:
  Task<Result<Timestamp>> Place(Client& client, std::string when);
  Task<> Renew(Timestamp ts);

  Client& client_;
  const std::chrono::seconds lifetime_;
  std::string id_;
  Instant expiry_ = kLongAgo;
  TaskScope renewal_;
};

}  // namespace varve::client
