// S3-FIFO (Yang and others, SOSP 2023). A newcomer waits in a small queue, and only one that is
// used there, or that comes back soon after leaving, enters the main queue. So a run of pieces that
// are each read once cannot evict the hot set, and a hit moves nothing.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include <boost/intrusive/list.hpp>

namespace varve {

// Chooses what to evict among items that the caller owns. Not thread-safe, except for Item::Use.
class S3Fifo {
 public:
  class Item : public boost::intrusive::list_base_hook<
                   boost::intrusive::link_mode<boost::intrusive::normal_link>> {
   public:
    // Writes nothing once the item is hot, so its readers share no counter.
    void Use() {
      const uint8_t uses = uses_.load(std::memory_order_relaxed);
      if (uses < kMaxUses) uses_.store(uses + 1, std::memory_order_relaxed);
    }
    uint64_t charge() const { return charge_; }

   private:
    friend class S3Fifo;
    static constexpr uint8_t kMaxUses = 3;

    uint64_t charge_ = 0;
    uint32_t fingerprint_ = 0;
    std::atomic<uint8_t> uses_ = 0;
    bool in_main_ = false;
  };

  // Remembers about `expected_items` evicted newcomers, in four bytes each.
  explicit S3Fifo(size_t expected_items) : ghosts_(std::max<size_t>(expected_items, 1)) {}

  void Add(Item& item, uint64_t hash, uint64_t charge);
  void Remove(Item& item);
  // Removes the item that is least worth keeping. There must be one.
  Item& Evict();

  // The sum of the items' charges.
  uint64_t charge() const { return queues_[0].charge + queues_[1].charge; }

 private:
  struct Queue {
    boost::intrusive::list<Item> items;
    uint64_t charge = 0;
  };

  void Append(Item& item, bool to_main);
  uint32_t& GhostOf(const Item& item) { return ghosts_[item.fingerprint_ % ghosts_.size()]; }

  std::array<Queue, 2> queues_;  // Small, then main.
  std::vector<uint32_t> ghosts_;
};

}  // namespace varve
