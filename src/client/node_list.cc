#include "client/node_list.h"

#include <algorithm>

namespace varve::client {
namespace {

// Between two questions to one node, or to all of them.
constexpr Duration kInterval = 2s;
constexpr Duration kSurveyTimeout = 2s;

}  // namespace

NodeList::NodeList(const std::vector<std::string>& addresses, Credentials credentials)
    : credentials_(std::move(credentials)) {
  INVARIANT(!addresses.empty(), "a client needs a node to start from");
  for (const std::string& address : addresses) Learn(address);
}

Task<Result<std::vector<NodeEntry>>> NodeList::Discover(size_t node) {
  Result<std::vector<NodeEntry>> listed = co_await Ask(node, kReplyTimeout);
  if (listed.ok() && following_.empty()) following_.Spawn(Follow());
  co_return listed;
}

Task<size_t> NodeList::After(size_t failed) {
  if (!following_.empty()) co_await Survey();
  co_return BestAfter(failed);
}

size_t NodeList::Usable(size_t node) const {
  if (nodes_[node].health != Health::kSilent) return node;
  const size_t other = BestAfter(node);
  return nodes_[other].health == Health::kSilent ? node : other;
}

size_t NodeList::At(const std::string& address) {
  LearnAdvertised(address);
  return static_cast<size_t>(std::ranges::find(nodes_, address, &Node::address) - nodes_.begin());
}

void NodeList::Learn(const std::string& address) {
  if (std::ranges::count(nodes_, address, &Node::address) == 0) nodes_.push_back({address});
}

void NodeList::LearnAdvertised(const std::string& address) {
  Learn(address);
  credentials_.advertised.insert(address);
}

size_t NodeList::BestAfter(size_t node) const {
  size_t best = (node + 1) % size();
  for (size_t step = 2; step <= size(); ++step) {
    const size_t other = (node + step) % size();
    // A node that has just failed is tried again only if no other answers.
    const bool eligible = other != node || nodes_[best].health == Health::kSilent;
    if (eligible && nodes_[other].health > nodes_[best].health) best = other;
  }
  return best;
}

Task<Result<NodeList::Answer>> NodeList::Question(std::string address, bool referred,
                                                  Duration timeout,
                                                  std::optional<std::string>& referral) {
  // A connection of its own waits behind no page, and keeps none of the node's places for long.
  Credentials any_cluster = credentials_;
  any_cluster.cluster_id.clear();
  if (referred) any_cluster.advertised.insert(address);
  Connection connection(address, std::move(any_cluster));
  const Future<Result<Bytes>> about = connection.Call({"INFO", "varve"}, timeout);
  const Result<Bytes> listed = co_await connection.Call({"NODES"}, timeout);
  referral = connection.referral();
  CO_ASSIGN_OR_RETURN(const Bytes text, co_await about);
  CO_RETURN_IF_ERROR(listed);
  CO_ASSIGN_OR_RETURN(const Info info, ParseInfo(text.view()));
  if (credentials_.cluster_id.empty()) credentials_.cluster_id = info.cluster_id();
  if (info.cluster_id() != credentials_.cluster_id) {
    co_return MakeError(ErrorCode::kInvalid, "{} belongs to another cluster than {}", address,
                        credentials_.cluster_id);
  }
  CO_ASSIGN_OR_RETURN(std::vector<NodeEntry> members, ParseNodes(listed->view()));
  if (referred) LearnAdvertised(address);
  for (const NodeEntry& member : members) LearnAdvertised(member.address);
  co_return Answer{info.lagging() ? Health::kLagging : Health::kFresh, std::move(members)};
}

Task<Result<std::vector<NodeEntry>>> NodeList::Ask(size_t node, Duration timeout) {
  std::optional<std::string> referral;
  Result<Answer> answer = co_await Question(address(node), /*referred=*/false, timeout, referral);
  nodes_[node].health = answer.ok() ? answer->health : Health::kSilent;
  if (referral || answer.ok()) nodes_[node].referral = referral;
  referral = nodes_[node].referral;
  // A referral proves only the password, which another cluster may share.
  if (referral && !credentials_.advertised.contains(*referral)) {
    std::ignore = co_await Question(*referral, /*referred=*/true, timeout, referral);
  }
  CO_RETURN_IF_ERROR(answer);
  co_return std::move(answer->members);
}

Task<> NodeList::AskAll() {
  TaskScope asking;
  std::vector<Future<Result<std::vector<NodeEntry>>>> answers;
  answers.reserve(size());
  for (size_t node = 0; node < size(); ++node) {
    answers.push_back(Start(asking, Ask(node, kSurveyTimeout)));
  }
  for (const auto& answer : answers) std::ignore = co_await answer;
  surveyed_at_ = Now();
  surveyed_.Notify();
}

Task<> NodeList::Survey() {
  if (Now() < surveyed_at_ + kInterval) co_return;
  const Future<Done> surveyed = surveyed_.Wait();
  if (surveying_.empty()) surveying_.Spawn(AskAll());
  co_await surveyed;
}

Task<> NodeList::Follow() {
  for (size_t node = 0;; node = BestAfter(node)) {
    co_await Sleep(kInterval);
    if (!(co_await Ask(node, kSurveyTimeout)).ok()) co_await Survey();
  }
}

}  // namespace varve::client
