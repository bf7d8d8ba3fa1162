#pragma once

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

  std::string cluster_id() const { return Text("varve_cluster_id"); }
  // Whether the node is too far from a leader to serve LATEST.
  bool lagging() const;

  std::map<std::string, std::string, std::less<>> fields;
};

// One entry of its reply to NODES.
struct NodeEntry {
  std::string name;
  std::string address;
  bool leader = false;
};

Result<Info> ParseInfo(std::string_view reply);
std::vector<NodeEntry> ReadNodes(ReplyReader& reader);
Result<std::vector<NodeEntry>> ParseNodes(std::string_view reply);
Task<Result<Info>> FetchInfo(Connection& connection, Duration timeout = kReplyTimeout);

}  // namespace varve::client
