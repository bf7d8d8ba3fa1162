#include "client/client.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/limits.h"

namespace varve::client {
namespace {

bool WorthRetrying(ErrorCode code) {
  return code == ErrorCode::kLagging || code == ErrorCode::kNoLeader ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kUnknown ||
         code == ErrorCode::kUnavailable || code == ErrorCode::kFull || code == ErrorCode::kLate;
}

constexpr Duration kLongestCountedTry = kReplyTimeout + 3s;
// A write that took longer says only that this process was stopped.
constexpr Duration kLongestWriteTime = 10min;

// How long a healthy node may be silent over a request, while it fetches large values.
Duration FetchTime(const Request& request) {
  const bool fetches =
      request.front() == "RANGE" || request.front() == "GETAT" || request.front() == "CHANGES";
  return fetches ? TransferTime(kMaxReadBytes) : Duration();
}

// How a node of release 0.4.0, which a rolling upgrade may have left, refuses a write.
bool LacksMaxTs(const Result<Bytes>& reply) {
  return reply.Is(ErrorCode::kInvalid) && reply.error().message.ends_with("error at 'MAXTS'");
}

// For the failure of a request that cannot have written anything.
Error NotApplied(Error error) {
  if (error.code == ErrorCode::kUnknown) error.code = ErrorCode::kUnavailable;
  return error;
}

}  // namespace

Client::Client(const std::vector<std::string>& addresses, Credentials credentials)
    : nodes_(std::make_shared<NodeList>(addresses, std::move(credentials))) {}

Connection& Client::connection() {
  return connections_.try_emplace(current_, nodes_->address(current_), credentials()).first->second;
}

Task<Result<std::vector<NodeEntry>>> Client::Discover() {
  INVARIANT(connections_.empty(), "a connection from before Discover would not check the cluster");
  Result<std::vector<NodeEntry>> nodes = co_await nodes_->Discover(current_);
  // A lone address may be a balancer's, which leads to another node the next time.
  const size_t least = nodes.Is(ErrorCode::kInvalid) ? 1 : 2;
  for (size_t tried = 1; !nodes.ok() && tried < std::max(nodes_->size(), least); ++tried) {
    current_ = (current_ + 1) % nodes_->size();
    nodes = co_await nodes_->Discover(current_);
  }
  if (nodes.Is(ErrorCode::kUnknown) && !credentials().tls) {
    co_return MakeError(ErrorCode::kUnavailable, "{}. If it uses TLS, give --tls or --tls-ca",
                        nodes.error().message);
  }
  co_return nodes;
}

void Client::FollowGuide() {
  if (nodes_->size() > 1)
    guide_ = std::make_shared<Guide>(nodes_->address(current_), credentials());
}

void Client::MoveAsGuided(const Tries& tries) {
  std::string_view address;
  if (!tries.first_key.empty()) address = guide_->ForRange(tries.first_key);
  if (address.empty()) address = guide_->InPlaceOf(nodes_->address(current_));
  if (!address.empty()) current_ = nodes_->At(std::string(address));
}

Task<Result<Info>> Client::StayWithCluster() {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await Call({"INFO", "varve"}));
  co_return ParseInfo(reply.view());
}

Future<Result<Bytes>> Client::TryOnce(const Request& request, const Tries& tries) {
  Future<Result<Bytes>> reply = connection().Call(request, tries.timeout);
  if (tries.head) connection().Preview(*tries.head);
  connection().AllowWork(FetchTime(request), request);
  return reply;
}

Task<Result<Bytes>> Client::SendCopy(Request& write, Tries& tries) {
  Connection& node = connection();
  if (!clock_.IsFresh(Now())) {
    const Result<Info> info = co_await FetchInfo(node);
    if (!info.ok()) co_return NotApplied(info.error());
    clock_ = ClockReading::Of(*info, Now());
  }
  const Instant began = Now();
  const Instant end = began + tries.timeout + 2 * write_time_;
  Timestamp deadline = clock_.ReachedBy(end);
  std::optional<Doubt>& doubt = tries.doubt;
  // Whichever copy commits, its token must outlive the deadlines of all the others.
  if (doubt) {
    deadline = std::clamp(deadline, doubt->last_deadline, doubt->first_deadline + kDeadlineSpread);
  }
  write[write.size() - 2] = deadline_word_;
  write.back() = fmt::to_string(deadline.value);

  const Instant earlier_until = tries.live_until;
  tries.live_until = std::max(earlier_until, end + kDeadlineSlack);
  Result<Bytes> reply = co_await node.Call(write, tries.timeout);
  if (!reply.Is(ErrorCode::kUnknown) || deadline == Timestamp{}) tries.live_until = earlier_until;
  if (LacksMaxTs(reply) && write[write.size() - 2] == "MAXTS") {
    deadline_word_ = "NOTAFTER";
    co_return Error{ErrorCode::kUnavailable, reply.error().message};
  }
  if (reply.Is(ErrorCode::kUnknown)) {
    if (deadline == Timestamp{}) co_return NotApplied(reply.error());
    if (!doubt) doubt = {.since = began, .first_deadline = deadline};
    doubt->last_deadline = deadline;
  }
  if (reply.ok() || reply.Is(ErrorCode::kLate)) {
    write_time_ = std::min(Elapsed(began, Now()), kLongestWriteTime);
  }
  // The reading may be from a node that lags, or from before a step of the cluster's clock.
  if (!reply.ok()) clock_ = {};
  co_return reply;
}

void Client::LeaveNode(size_t node, size_t next) {
  if (credentials().advertised.contains(nodes_->address(node))) return;
  Connection& used = connections_.at(node);
  if (next == node || used.unanswered() == 0) used.HangUp();
}

Task<Result<Bytes>> Client::Retry(Request request, Tries& tries) {
  if (guide_) MoveAsGuided(tries);
  Backoff backoff(10ms, 500ms);
  for (Duration spent{};;) {
    current_ = nodes_->Usable(current_);
    const size_t tried = current_;
    const Instant began = Now();
    const auto counted = [began] { return std::min(Elapsed(began, Now()), kLongestCountedTry); };
    Result<Bytes> reply = Bytes();
    if (tries.write) {
      reply = co_await SendCopy(request, tries);
    } else {
      reply = co_await TryOnce(request, tries);
    }
    if (reply.ok() || !WorthRetrying(reply.error().code)) co_return reply;
    if (guide_) guide_->NoteFailure(nodes_->address(tried));
    if (spent + counted() > kPatience) co_return reply;
    if (reply.Is(ErrorCode::kOverloaded) && tries.shrink) tries.shrink(request);
    const size_t next = co_await nodes_->After(tried);
    if (reply.Is(ErrorCode::kLagging) || reply.Is(ErrorCode::kNoLeader)) LeaveNode(tried, next);
    if (current_ == tried) current_ = next;
    co_await backoff.Wait();
    if (tries.doubt && Now() > tries.doubt->since + kResendWindow) co_return reply;
    spent += counted();
  }
}

Task<Result<Bytes>> Client::Call(Request request, Duration timeout) {
  Tries tries{.timeout = timeout};
  co_return co_await Retry(std::move(request), tries);
}

Task<Result<Bytes>> Client::CallWithPreview(Request request, Promise<Bytes> head, Shrink shrink,
                                            std::string key) {
  Tries tries{.head = head, .shrink = std::move(shrink), .first_key = std::move(key)};
  Result<Bytes> reply = co_await Retry(std::move(request), tries);
  head.Set(reply.ok() ? *reply : Bytes());
  co_return reply;
}

Task<Result<int64_t>> Client::CallForInteger(Request request) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await Call(std::move(request)));
  co_return ParseInteger(reply.view());
}

std::string NewToken() {
  Executor& executor = Executor::Current();
  return fmt::format("{:016x}{:016x}", executor.Random(), executor.Random());
}

Task<Result<Timestamp>> Client::Commit(Request ops) {
  ops.insert(ops.begin(), {"COMMIT", "TOKEN", NewToken()});
  ops.insert(ops.end(), {"", ""});
  size_t bytes = 0;
  for (const std::string& word : ops) bytes += word.size();
  // A node takes longer over a large write, and sending it again would only start that anew.
  const Duration timeout = kReplyTimeout + kTransferTimeout * static_cast<int64_t>(bytes) /
                                               static_cast<int64_t>(kMaxValueBytes);
  Tries tries{.timeout = timeout, .write = true};
  absl::Cleanup if_cancelled = [this, &tries] {
    cancelled_until_ = std::max(cancelled_until_, tries.live_until);
  };
  const Result<Bytes> reply = co_await Retry(std::move(ops), tries);
  const bool unknown = !reply.ok() && tries.doubt;
  if (unknown) co_await SleepUntil(tries.live_until);
  std::move(if_cancelled).Cancel();
  if (unknown) {
    co_return MakeError(ErrorCode::kUnknown,
                        "the write may or may not have committed; a read at or after {} shows "
                        "which. Its last try got {}",
                        tries.doubt->last_deadline, reply.error());
  }
  CO_RETURN_IF_ERROR(reply);
  CO_ASSIGN_OR_RETURN(const int64_t ts, ParseInteger(reply->view()));
  co_return Timestamp{ts};
}

}  // namespace varve::client
