#pragma once

#include <mutex>
#include <string>
#include <vector>

namespace varve {

// What a peer must prove besides the store's secret, which whoever can read the store knows. The
// nodes cannot all change it at one instant, so the one before stays good until the next Set. Any
// thread may use it.
class PeerPasswords {
 public:
  // An empty password stands for none.
  explicit PeerPasswords(std::string password = {}) : passwords_{std::move(password)} {}

  // Says whether it is a new one.
  bool Set(std::string password) {
    const std::lock_guard lock(mutex_);
    passwords_.resize(1);
    if (password == passwords_.front()) return false;
    passwords_.insert(passwords_.begin(), std::move(password));
    return true;
  }

  // The newest first.
  std::vector<std::string> all() const {
    const std::lock_guard lock(mutex_);
    return passwords_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> passwords_;
};

}  // namespace varve
