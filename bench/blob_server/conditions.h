#pragma once

#include <condition_variable>
#include <mutex>
#include <random>

#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/types.h"

namespace varve::blob_server {

// How slow and unreliable the server is. With all at zero, it is neither.
struct Settings {
  // The median wait for an answer's first byte.
  double delay_ms = 0;
  // The 99th percentile of that wait, over the median. Waits are log-normal, or constant up to 1.
  double tail = 0;
  // The part of requests that are held up for longer: from 1 s to `longest_stall_s`.
  double stall_share = 0;
  double longest_stall_s = 1;
  // The part of requests that get a 500. Half of those that change something have done so.
  double error_share = 0;
  // What one connection carries, in MB a second.
  double connection_mb_s = 0;
  // Gets and looks a second, past which they get a 503, as for one of Amazon's prefixes.
  double most_gets_s = 0;
  // Gets that are served at once. The rest queue, as on a store with few drives.
  double most_gets_at_once = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Settings, delay_ms, tail, stall_share, longest_stall_s,
                                 error_share, connection_mb_s, most_gets_s, most_gets_at_once)
};

// Draws each request's wait and fate. Any thread may use it.
class Conditions {
 public:
  enum class Fate : uint8_t { kServed, kThrottled, kFailed, kFailedLate };

  Status Set(const std::string& name, const std::string& value);
  Settings settings();

  // Sleeps for as long as a request waits for its first byte.
  Fate Undergo(bool is_get);
  // Sleeps for as long as these bytes take on one connection.
  void Carry(uint64_t bytes);

 private:
  using Clock = std::chrono::steady_clock;

  bool Throttles();
  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }

  std::mutex mutex_;
  Settings settings_;
  std::mt19937_64 random_{std::random_device()()};
  Clock::time_point spent_until_;  // The gets so far have used up the rate until then.
  std::condition_variable get_ended_;
  uint64_t gets_under_way_ = 0;
};

}  // namespace varve::blob_server
