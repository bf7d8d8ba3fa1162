#pragma once

#include <string>

#include "client/client.h"

namespace varve::client {

// Keeps one timestamp readable on every node, by renewing a pin for as long as it lives. A pin that
// is destroyed without Release expires within kLifetime.
class Pin {
 public:
  static constexpr std::chrono::seconds kLifetime = 60s;

  explicit Pin(Client& client) : client_(client) {}

  // Pins `when` (LATEST, a timestamp, -30s...) and gives its timestamp. Call it once.
  Task<Result<Timestamp>> Take(std::string when);
  Task<Status> Release();

  // Whether the cluster has promised to keep the timestamp readable until now.
  bool held() const { return Now() < expiry_; }

 private:
  Task<> Renew();

  Client& client_;
  std::string id_;
  Instant expiry_ = kLongAgo;
  TaskScope renewal_;
};

}  // namespace varve::client
