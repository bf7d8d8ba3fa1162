#pragma once

#include <algorithm>
#include <mutex>
#include <set>

#include "base/types.h"

namespace varve {

// A ticket is the timestamp in a blob's name, and the leader refuses a write whose ticket it has
// closed. These are the tickets that this node's undecided writes may use, which the leader is
// asked to keep open. Any thread may call.
class OpenTickets {
 public:
  // Keeps `ticket` and all later ones open while it lives.
  class Hold {
   public:
    Hold(OpenTickets& owner, Timestamp ticket) : owner_(owner) {
      const std::lock_guard lock(owner_.mutex_);
      entry_ = owner_.held_.insert(ticket);
    }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() {
      const std::lock_guard lock(owner_.mutex_);
      owner_.held_.erase(entry_);
    }

   private:
    OpenTickets& owner_;
    std::multiset<Timestamp>::iterator entry_;
  };

  // `next` is the ticket that an upload would get now.
  Timestamp Oldest(Timestamp next) const {
    const std::lock_guard lock(mutex_);
    return held_.empty() ? next : std::min(next, *held_.begin());
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<Timestamp> held_;
};

}  // namespace varve
