#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/async.h"
#include "client/connection.h"
#include "client/info.h"

namespace varve::client {

// The nodes that some clients may use, and which of them are worth trying. Nodes are numbered as
// they are learned, and never forgotten: one that is cut off lists too few. It belongs to one loop.
class NodeList {
 public:
  NodeList(const std::vector<std::string>& addresses, Credentials credentials);

  size_t size() const { return nodes_.size(); }
  const std::string& address(size_t node) const { return nodes_[node].address; }
  const Credentials& credentials() const { return credentials_; }

  // Asks `node` for its cluster's id and nodes. From now on the credentials name that cluster, and
  // the list follows it as nodes join.
  Task<Result<std::vector<NodeEntry>>> Discover(size_t node);

  // The node to try after one that failed. After Discover, it first asks all nodes at once, and
  // passes over those that are silent or lagging if there is a better one.
  Task<size_t> After(size_t failed);
  // `node`, unless it was silent when last asked and another was not.
  size_t Usable(size_t node) const;
  // The node that advertises this address, which it learns if need be.
  size_t At(const std::string& address);

 private:
  enum class Health : uint8_t { kSilent, kLagging, kFresh };

  struct Node {
    std::string address;
    Health health = Health::kFresh;
    // Kept while the node is silent, since that address may answer only later.
    std::optional<std::string> referral = std::nullopt;
  };

  struct Answer {
    Health health;
    std::vector<NodeEntry> members;
  };

  void Learn(const std::string& address);
  void LearnAdvertised(const std::string& address);
  size_t BestAfter(size_t node) const;
  // If the node is of this cluster, learns the nodes that it lists, and a `referred` address too.
  // Sets `referral` if it proves that it advertises another address.
  Task<Result<Answer>> Question(std::string address, bool referred, Duration timeout,
                                std::optional<std::string>& referral);
  // Notes the node's health, and follows its referral.
  Task<Result<std::vector<NodeEntry>>> Ask(size_t node, Duration timeout);
  Task<> AskAll();
  // Waits until all nodes have been asked lately.
  Task<> Survey();
  Task<> Follow();

  Credentials credentials_;
  std::vector<Node> nodes_;
  Instant surveyed_at_ = kLongAgo;
  Signal surveyed_;
  TaskScope surveying_;
  TaskScope following_;
};

}  // namespace varve::client
