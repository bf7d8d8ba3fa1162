#pragma once

#include <array>
#include <cstddef>
#include <mutex>

namespace varve {

inline constexpr size_t kStripes = 32;

// Below kStripes. Threads share one only once there are more of them than that.
size_t ThreadStripe();

// A copy of T for each thread, for figures that many threads add to and that are seldom read.
template <typename T>
class Striped {
 public:
  // Calls `change` with this thread's copy.
  void Update(auto change) {
    Stripe& stripe = stripes_[ThreadStripe()];
    const std::scoped_lock lock(stripe.mutex);
    change(stripe.value);
  }

  // Calls `read` with each copy, whose thread waits meanwhile if it has something to add.
  void ForEach(auto read) const {
    for (const Stripe& stripe : stripes_) {
      const std::scoped_lock lock(stripe.mutex);
      read(stripe.value);
    }
  }

 private:
  struct alignas(64) Stripe {
    mutable std::mutex mutex;
    T value;
  };

  std::array<Stripe, kStripes> stripes_;
};

}  // namespace varve
