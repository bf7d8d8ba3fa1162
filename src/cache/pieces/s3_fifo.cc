#include "cache/pieces/s3_fifo.h"

#include "base/invariant.h"

namespace varve {

void S3Fifo::Add(Item& item, uint64_t hash, uint64_t charge) {
  item.charge_ = charge;
  item.fingerprint_ = static_cast<uint32_t>(hash);
  Append(item, GhostOf(item) == item.fingerprint_);
}

void S3Fifo::Remove(Item& item) {
  Queue& queue = queues_[item.in_main_ ? 1 : 0];
  queue.items.erase(queue.items.iterator_to(item));
  queue.charge -= item.charge_;
}

S3Fifo::Item& S3Fifo::Evict() {
  INVARIANT(charge() > 0, "only a cache that holds something evicts");
  while (true) {
    const bool from_main = queues_[0].charge * 10 < charge();
    Item& item = queues_[from_main ? 1 : 0].items.front();
    Remove(item);
    const uint8_t uses = item.uses_.load(std::memory_order_relaxed);
    // A newcomer's first use is often part of the request that brought it.
    if (uses <= (from_main ? 0 : 1)) {
      if (!from_main) GhostOf(item) = item.fingerprint_;
      return item;
    }
    item.uses_.store(uses - 1, std::memory_order_relaxed);
    Append(item, true);
  }
}

void S3Fifo::Append(Item& item, bool to_main) {
  item.in_main_ = to_main;
  Queue& queue = queues_[to_main ? 1 : 0];
  queue.items.push_back(item);
  queue.charge += item.charge_;
}

}  // namespace varve
