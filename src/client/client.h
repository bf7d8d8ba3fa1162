#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/clock_reading.h"
#include "client/connection.h"
#include "client/guide.h"
#include "client/info.h"
#include "client/node_list.h"

namespace varve::client {

// A TOKEN that no other request has.
std::string NewToken();

// A cluster, used through one of its nodes at a time. Calls may overlap, but retries can reorder
// them. Use it on one event loop's thread, and cancel its tasks before destroying it.
class Client {
 public:
  // How long a request is retried. A try counts as little more than kReplyTimeout, however
  // long its bytes took to move or the process was stopped.
  static constexpr Duration kPatience = 30s;

  // Starts with the first of `addresses`, each HOST:PORT.
  Client(const std::vector<std::string>& addresses, Credentials credentials);

  // A client of the same nodes with connections of its own, for the same thread. It starts `skip`
  // nodes after the one in use.
  Client Another(size_t skip = 0) const {
    return {nodes_, guide_, (current_ + skip) % nodes_->size()};
  }

  // The node in use, for requests that are about it or that must not be repeated.
  Connection& connection();

  const Credentials& credentials() const { return nodes_->credentials(); }
  size_t known_nodes() const { return nodes_->size(); }

  // Lists the cluster's nodes. From now on it can move to any of them, or to one that joins later,
  // and refuses the nodes of any other cluster: a new cluster at the same address would answer a
  // read at a recent timestamp with no rows. Each known node is tried only once, so that a wrong
  // address fails at once. Call it first.
  Task<Result<std::vector<NodeEntry>>> Discover();

  // From now on it, and those that Another makes, leave a busy cluster's leader for a follower, and
  // send each page of a scan to the owner of its keys. That takes effect after a round trip or two.
  void FollowGuide();

  // The INFO of the node in use. After Discover, it is never another cluster's.
  Task<Result<Info>> StayWithCluster();

  // Sends a request that is safe to repeat. While the error is one that waiting or another node
  // could cure, backs off and tries the next node.
  Task<Result<Bytes>> Call(Request request, Duration timeout = kReplyTimeout);
  // The same, and sets `head` as soon as it can: to the start of some attempt's reply, or else to
  // nothing. After kOverloaded, `shrink` may make the request smaller. It reads from `key` on.
  using Shrink = std::function<void(Request&)>;
  Task<Result<Bytes>> CallWithPreview(Request request, Promise<Bytes> head, Shrink shrink,
                                      std::string key = {});
  Task<Result<int64_t>> CallForInteger(Request request);

  // Applies COMMIT's `ops` at most once, under a fresh token, retrying as Call does. Any error but
  // kUnknown means that nothing was applied. Each copy has a MAXTS, and kUnknown is returned
  // only once those have passed. So the write commits after the call has ended only if a leader and
  // all its deputies were frozen, and the error names a timestamp that settles it even then.
  Task<Result<Timestamp>> Commit(Request ops);
  // By then no Commit that was cancelled can commit any more.
  Instant cancelled_until() const { return cancelled_until_; }

 private:
  // The copies of a write that may have taken effect without saying so.
  struct Doubt {
    Instant since;
    Timestamp first_deadline;
    Timestamp last_deadline;
  };

  // How one request is retried, and what became of it.
  struct Tries {
    Duration timeout = kReplyTimeout;
    bool write = false;
    std::optional<Promise<Bytes>> head;
    Shrink shrink;
    std::string first_key;  // Of a page, if known.
    std::optional<Doubt> doubt;
    // By then no copy that is in doubt or under way can commit.
    Instant live_until = kLongAgo;
  };

  Client(std::shared_ptr<NodeList> nodes, std::shared_ptr<Guide> guide, size_t current)
      : nodes_(std::move(nodes)), guide_(std::move(guide)), current_(current) {}

  void MoveAsGuided(const Tries& tries);
  Future<Result<Bytes>> TryOnce(const Request& request, const Tries& tries);
  // Sends a write, after setting its last two words to this copy's deadline.
  Task<Result<Bytes>> SendCopy(Request& write, Tries& tries);
  // A balancer leads to another node only on a new connection.
  void LeaveNode(size_t node, size_t next);
  Task<Result<Bytes>> Retry(Request request, Tries& tries);

  std::shared_ptr<NodeList> nodes_;
  std::shared_ptr<Guide> guide_;              // May be null.
  std::map<size_t, Connection> connections_;  // By node.
  size_t current_ = 0;
  ClockReading clock_;
  // How long the last write took to be judged. On a narrow link, deadlines must allow for that.
  Duration write_time_{};
  Instant cancelled_until_ = kLongAgo;
  std::string deadline_word_ = "MAXTS";
};

}  // namespace varve::client
