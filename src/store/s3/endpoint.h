#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"

namespace varve {

// The addresses of an S3 host, in the order to try them. Lookups run on a thread of their own, and
// the last good answer serves meanwhile. Any thread may call, and no call blocks.
class Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  struct Route {
    // Changes when the connections made so far should no longer be used.
    uint64_t number = 0;
    // "host:port:address,address", for libcurl. Empty until a lookup succeeds, as it may never do
    // behind a proxy.
    std::string addresses;
  };

  explicit Endpoint(const std::string& url);

  Route CurrentRoute(Instant now);
  uint64_t route_number() const { return route_number_; }
  void OnHeard(Instant now) { heard_at_.store(now, std::memory_order_relaxed); }
  Instant heard_at() const { return heard_at_.load(std::memory_order_relaxed); }
  // For a request that has had no answer. If this route has given none to any request since
  // `since`, moves on to the next address.
  void LeaveIfSilent(Instant since, Instant now);

 private:
  void LookUpIfOlder(Duration age, Instant now);
  void Adopt(const std::vector<std::string>& found);

  std::string host_;
  std::string port_;
  std::atomic<Instant> heard_at_ = kLongAgo;

  std::mutex mutex_;
  std::vector<std::string> addresses_;
  std::atomic<uint64_t> route_number_ = 0;
  // This route may have connections to an address that is not listed: one that the host's name has
  // dropped, or that libcurl chose before any lookup had ended.
  bool has_strays_ = true;
  Instant left_at_ = kLongAgo;
  Instant looked_up_at_ = kLongAgo;
  bool looking_up_ = false;
};

}  // namespace varve
