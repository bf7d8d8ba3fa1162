#include "client/client.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/async.h"
#include "base/limits.h"

namespace varve::client {
namespace {

bool WorthRetrying(ErrorCode code) {
  return code == ErrorCode::kLagging || code == ErrorCode::kNoLeader ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kUnknown ||
         code == ErrorCode::kUnavailable || code == ErrorCode::kFull;
}

Result<std::vector<NodeEntry>> ParseNodes(std::string_view reply) {
  ReplyReader reader(reply);
  std::vector<NodeEntry> nodes(reader.Array());
  for (NodeEntry& node : nodes) {
    reader.ExpectArray(3);
    node.name = reader.Text();
    node.address = reader.Text();
    node.leader = reader.Text() == "leader";
  }
  RETURN_IF_ERROR(reader.Finish());
  return nodes;
}

Result<Info> ParseInfo(std::string_view reply) {
  ASSIGN_OR_RETURN(const std::string_view text, ParseText(reply));
  Info info;
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), "\r\n");
  for (const std::string& line : lines) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos) info.fields[line.substr(0, colon)] = line.substr(colon + 1);
  }
  return info;
}

}  // namespace

std::string Info::Text(std::string_view field) const {
  const auto found = fields.find(field);
  return found == fields.end() ? "" : found->second;
}

int64_t Info::Integer(std::string_view field) const {
  int64_t number = 0;
  return absl::SimpleAtoi(Text(field), &number) ? number : 0;
}

double Info::Real(std::string_view field) const {
  double number = 0;
  return absl::SimpleAtod(Text(field), &number) ? number : 0;
}

Task<Result<Info>> FetchInfo(Connection& connection, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await connection.Call({"INFO"}, timeout));
  co_return ParseInfo(reply.view());
}

Client::Client(const std::vector<std::string>& addresses, Credentials credentials)
    : credentials_(std::move(credentials)) {
  INVARIANT(!addresses.empty(), "a client needs a node to start from");
  for (const std::string& address : addresses) Learn(address);
}

Client Client::Another() const {
  std::vector<std::string> addresses;
  addresses.reserve(connections_.size());
  for (size_t i = 0; i < connections_.size(); ++i) {
    addresses.push_back(connections_[(current_ + i) % connections_.size()].address());
  }
  return {addresses, credentials_};
}

void Client::Learn(const std::string& address) {
  if (std::ranges::count(connections_, address, &Connection::address) > 0) return;
  connections_.emplace_back(address, credentials_);
}

Task<Result<std::vector<NodeEntry>>> Client::Discover() {
  Result<Bytes> reply = co_await connection().Call({"NODES"});
  for (size_t tried = 1; !reply.ok() && tried < connections_.size(); ++tried) {
    current_ = (current_ + 1) % connections_.size();
    reply = co_await connection().Call({"NODES"});
  }
  if (reply.Is(ErrorCode::kUnknown) && !credentials_.tls) {
    co_return MakeError(ErrorCode::kUnavailable, "{}. If it uses TLS, give --tls or --tls-ca",
                        reply.error().message);
  }
  CO_RETURN_IF_ERROR(reply);
  CO_ASSIGN_OR_RETURN(std::vector<NodeEntry> nodes, ParseNodes(reply->view()));
  for (const NodeEntry& node : nodes) Learn(node.address);
  co_return nodes;
}

Task<Result<Info>> Client::StayWithCluster() {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await Call({"INFO", "varve"}));
  CO_ASSIGN_OR_RETURN(Info info, ParseInfo(reply.view()));
  credentials_.cluster_id = info.Text("varve_cluster_id");
  for (Connection& each : connections_) each.ExpectCluster(credentials_.cluster_id);
  co_return info;
}

Task<Result<Bytes>> Client::Retry(Request request, Duration timeout, bool& doubtful,
                                  const Promise<Bytes>* head) {
  const Instant give_up = Now() + kPatience;
  Backoff backoff(10ms, 500ms);
  while (true) {
    const size_t tried = current_;
    const Future<Result<Bytes>> sent = connection().Call(request, timeout);
    if (head != nullptr) connection().Preview(*head);
    Result<Bytes> reply = co_await sent;
    doubtful |= reply.Is(ErrorCode::kUnknown);
    if (reply.ok() || !WorthRetrying(reply.error().code) || Now() > give_up) co_return reply;
    if (current_ == tried) current_ = (tried + 1) % connections_.size();
    co_await backoff.Wait();
  }
}

Task<Result<Bytes>> Client::Call(Request request, Duration timeout) {
  bool doubtful = false;
  co_return co_await Retry(std::move(request), timeout, doubtful);
}

Task<Result<Bytes>> Client::CallWithPreview(Request request, Promise<Bytes> head) {
  bool doubtful = false;
  Result<Bytes> reply = co_await Retry(std::move(request), kReplyTimeout, doubtful, &head);
  head.Set(reply.ok() ? *reply : Bytes());
  co_return reply;
}

Task<Result<int64_t>> Client::CallForInteger(Request request) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await Call(std::move(request)));
  co_return ParseInteger(reply.view());
}

Task<Result<Timestamp>> Client::Commit(Request ops) {
  Executor& executor = Executor::Current();
  const std::string token = fmt::format("{:016x}{:016x}", executor.Random(), executor.Random());
  ops.insert(ops.begin(), {"COMMIT", "TOKEN", token});
  size_t bytes = 0;
  for (const std::string& word : ops) bytes += word.size();
  // A node takes longer over a large write, and sending it again would only start that anew.
  const Duration timeout = kReplyTimeout + kTransferTimeout * static_cast<int64_t>(bytes) /
                                               static_cast<int64_t>(kMaxValueBytes);
  bool doubtful = false;
  const Result<Bytes> reply = co_await Retry(std::move(ops), timeout, doubtful);
  if (!reply.ok() && doubtful) {
    co_return MakeError(ErrorCode::kUnknown, "the write may or may not commit; its last try got {}",
                        reply.error());
  }
  CO_RETURN_IF_ERROR(reply);
  CO_ASSIGN_OR_RETURN(const int64_t ts, ParseInteger(reply->view()));
  co_return Timestamp{ts};
}

}  // namespace varve::client
