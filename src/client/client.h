#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "client/connection.h"

namespace varve::client {

// A node's reply to INFO.
struct Info {
  // Empty, or zero, if there is no such field.
  std::string Text(std::string_view field) const;
  int64_t Integer(std::string_view field) const;
  double Real(std::string_view field) const;

  std::map<std::string, std::string, std::less<>> fields;
};

Task<Result<Info>> FetchInfo(Connection& connection, Duration timeout = kReplyTimeout);

struct NodeEntry {
  std::string name;
  std::string address;
  bool leader = false;
};

// A cluster, used through one of its nodes at a time. Calls may overlap, but retries can reorder
// them. Use it on one event loop's thread, and cancel its tasks before destroying it.
class Client {
 public:
  // How long a request is retried. Well within the 60 s for which a token is remembered.
  static constexpr Duration kPatience = 30s;

  // Starts with the first of `addresses`, each HOST:PORT.
  Client(const std::vector<std::string>& addresses, Credentials credentials);

  // A client of the same nodes with connections of its own, which starts with the node in use.
  Client Another() const;

  // The node in use, for requests that are about it or that must not be repeated.
  Connection& connection() { return connections_[current_]; }

  const Credentials& credentials() const { return credentials_; }

  // Lists the cluster's nodes, and from now on can move to any of them. Each known node is tried
  // only once, so that a wrong address fails at once.
  Task<Result<std::vector<NodeEntry>>> Discover();

  // Gives the INFO of the node in use, and from now on refuses the nodes of any other cluster. A
  // new cluster at the same address would answer a read at a recent timestamp with no rows.
  Task<Result<Info>> StayWithCluster();

  // Sends a request that is safe to repeat. While the error is one that waiting or another node
  // could cure, backs off and tries the next node.
  Task<Result<Bytes>> Call(Request request, Duration timeout = kReplyTimeout);
  // The same, and sets `head` as soon as it can: to the start of some attempt's reply, or else to
  // nothing.
  Task<Result<Bytes>> CallWithPreview(Request request, Promise<Bytes> head);
  Task<Result<int64_t>> CallForInteger(Request request);

  // Applies COMMIT's `ops` at most once, under a fresh token, retrying as Call does. Any error but
  // kUnknown means that nothing was applied.
  Task<Result<Timestamp>> Commit(Request ops);

 private:
  void Learn(const std::string& address);
  // Sets `doubtful` if some attempt may have taken effect without saying so.
  Task<Result<Bytes>> Retry(Request request, Duration timeout, bool& doubtful,
                            const Promise<Bytes>* head = nullptr);

  Credentials credentials_;
  std::deque<Connection> connections_;
  size_t current_ = 0;
};

}  // namespace varve::client
