#include "base/counter.h"

namespace varve {
namespace {

std::vector<const Counter*>& Registry() {
  static std::vector<const Counter*> counters;
  return counters;
}

}  // namespace

Counter::Counter(std::string_view name, std::string_view help) : name_(name), help_(help) {
  Registry().push_back(this);
}

const std::vector<const Counter*>& Counter::All() { return Registry(); }

uint64_t Counter::total() const {
  uint64_t total = 0;
  for (const Stripe& stripe : stripes_) total += stripe.total.load(std::memory_order_relaxed);
  return total;
}

}  // namespace varve
