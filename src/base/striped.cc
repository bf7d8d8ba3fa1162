#include "base/striped.h"

#include <atomic>

namespace varve {

size_t ThreadStripe() {
  static std::atomic<size_t> threads = 0;
  thread_local const size_t stripe = threads++ % kStripes;
  return stripe;
}

}  // namespace varve
