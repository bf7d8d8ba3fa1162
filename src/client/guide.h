#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/async.h"
#include "client/routes.h"

namespace varve::client {

// Keeps asking a cluster where requests are best sent, in the zone of the node that it starts from.
// It names only nodes that it has lately reached and found current, since a firewall may hide some.
// Each answer is an address, or empty for no advice. It belongs to one event loop.
class Guide {
 public:
  Guide(std::string address, Credentials credentials);

  // For a read of this key.
  std::string_view ForKey(std::string_view key);
  // For a page of a scan that starts at this key.
  std::string_view ForRange(std::string_view key) const;
  // A follower, if `address` is that of a leader that should be left to its own work.
  std::string_view InPlaceOf(std::string_view address) const;
  bool Spares(std::string_view address) const { return spared_.contains(address); }

  // The node is not named again until it has been reached anew.
  void NoteFailure(const std::string& address) { reached_.erase(address); }

 private:
  using Addresses = std::set<std::string, std::less<>>;

  Task<> Follow();
  Task<Status> Ask();
  Task<> Reach(std::string address);
  std::string_view IfReached(const std::string& address) const;

  std::string source_;
  Credentials credentials_;
  Routes routes_;
  HotKeys hot_keys_;
  Addresses spared_;
  Addresses reached_;
  TaskScope tasks_;
};

}  // namespace varve::client
