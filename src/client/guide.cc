#include "client/guide.h"

#include <algorithm>

namespace varve::client {
namespace {

constexpr Duration kInterval = 5s;
constexpr Duration kTimeout = 2s;

}  // namespace

Guide::Guide(std::string address, Credentials credentials)
    : source_(std::move(address)), credentials_(std::move(credentials)) {
  tasks_.Spawn(Follow());
}

std::string_view Guide::ForKey(std::string_view key) {
  if (routes_.ranges.empty() || hot_keys_.IsHot(key)) return {};
  return IfReached(routes_.OwnerOf(key));
}

std::string_view Guide::ForRange(std::string_view key) const {
  return IfReached(routes_.OwnerOfRange(key));
}

std::string_view Guide::InPlaceOf(std::string_view address) const {
  if (!Spares(address)) return {};
  const size_t first = Executor::Current().Random();
  for (size_t step = 0; step < routes_.nodes.size(); ++step) {
    const NodeEntry& node = routes_.nodes[(first + step) % routes_.nodes.size()];
    if (reached_.contains(node.address)) return node.address;
  }
  return {};
}

std::string_view Guide::IfReached(const std::string& address) const {
  return reached_.contains(address) ? std::string_view(address) : std::string_view();
}

Task<> Guide::Follow() {
  for (TaskScope reaching;; co_await Sleep(kInterval)) {
    if (!(co_await Ask()).ok()) {
      NoteFailure(source_);
      if (!reached_.empty()) source_ = *reached_.begin();
    }
    Addresses named(routes_.slots.begin(), routes_.slots.end());
    for (const Routes::Range& range : routes_.ranges) named.insert(range.owner);
    if (!spared_.empty()) {
      for (const NodeEntry& node : routes_.nodes) named.insert(node.address);
    }
    named.erase("");
    std::erase_if(reached_, [&named](const std::string& node) { return !named.contains(node); });
    for (const std::string& address : named) reaching.Spawn(Reach(address));
  }
}

Task<Status> Guide::Ask() {
  Connection connection(source_, credentials_);
  const Future<Result<Bytes>> owners = connection.Call({"OWNERS"}, kTimeout);
  const Future<Result<Bytes>> listed = connection.Call({"NODES"}, kTimeout);
  CO_ASSIGN_OR_RETURN(const Info info, co_await FetchInfo(connection, kTimeout));
  CO_ASSIGN_OR_RETURN(const Bytes owners_reply, co_await owners);
  CO_ASSIGN_OR_RETURN(const Bytes nodes_reply, co_await listed);
  CO_ASSIGN_OR_RETURN(const std::vector<NodeEntry> nodes, ParseNodes(nodes_reply.view()));
  CO_ASSIGN_OR_RETURN(routes_, Routes::Parse(owners_reply.view()));
  spared_.clear();
  for (const NodeEntry& node : nodes) {
    credentials_.advertised.insert(node.address);
    if (!node.leader || std::ranges::count(routes_.nodes, node.name, &NodeEntry::name) > 0)
      continue;
    spared_.insert(node.address);
    if (node.name == info.Text("varve_name")) spared_.insert(source_);
  }
  co_return kOk;
}

Task<> Guide::Reach(std::string address) {
  Connection connection(address, credentials_);
  const Result<Info> info = co_await FetchInfo(connection, kTimeout);
  if (info.ok() && !info->lagging()) {
    reached_.insert(address);
  } else {
    NoteFailure(address);
  }
}

}  // namespace varve::client
