#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/striped.h"

namespace varve {

// A process-wide total that INFO and /metrics report as `varve_<name>`. Define one at namespace
// scope, beside the code that it counts. Threads add to separate cache lines.
class Counter {
 public:
  Counter(std::string_view name, std::string_view help);

  static const std::vector<const Counter*>& All();

  void Add(uint64_t amount = 1) {
    stripes_[ThreadStripe()].total.fetch_add(amount, std::memory_order_relaxed);
  }

  uint64_t total() const;
  std::string_view name() const { return name_; }
  std::string_view help() const { return help_; }

 private:
  struct alignas(64) Stripe {
    std::atomic<uint64_t> total = 0;
  };

  std::string_view name_;
  std::string_view help_;
  std::array<Stripe, kStripes> stripes_;
};

}  // namespace varve
