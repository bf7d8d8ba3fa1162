#include "client/connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/async.h"
#include "base/prefetch.h"
#include "base/quantities.h"
#include "client/info.h"
#include "net/login.h"

namespace varve::client {
namespace {

// A node that has all the clients that it allows says this, as Redis does, and reads nothing.
constexpr std::string_view kNoRoom = "-ERR max number of clients reached";
// Whatever answers at an address must not fill the memory before it has proved itself.
constexpr size_t kMostGreetingBytes = 1 * kMiB;

// What a failed greeting means for the requests behind it, none of which has left.
Error RefusalOf(Error error, const Credentials& credentials) {
  // Falling back to AUTH would give the password to anything that says this.
  if (!credentials.password.empty() && error.message.starts_with("NOAUTH")) {
    return {ErrorCode::kUnavailable,
            "it has no LOGIN. If it runs Varve 0.3.0 or older, upgrade it"};
  }
  if (error.code != ErrorCode::kInvalid) error.code = ErrorCode::kUnavailable;
  return error;
}

// The refusal ends with "ADDRESS (proof PROOF)".
std::optional<std::string> ReferralIn(std::string_view refusal, const LoginTerms& terms,
                                      std::string_view password) {
  const std::string_view claim = refusal.substr(0, refusal.rfind(" (proof "));
  const std::string_view address = claim.substr(claim.rfind(' ') + 1);
  if (!refusal.ends_with(terms.ReferralProof(password, address) + ")")) return std::nullopt;
  return std::string(address);
}

}  // namespace

std::vector<Account> Credentials::accounts() const {
  std::vector<Account> all = spares;
  all.insert(all.begin(), {user, password});
  return all;
}

void Connection::Send(std::span<const std::string_view> words, ReplyHandler handler,
                      Duration timeout) {
  if (waiting_.empty()) silent_since_ = Now();
  if (!stream_) Dial();
  thread_local std::string request;
  request.clear();
  AppendRequest(request, words);
  if (held_) {
    *held_ += request;
  } else if (stream_) {
    stream_->Write(request);
  }
  queued_bytes_ += request.size();
  waiting_.push_back({std::move(handler), timeout, queued_bytes_});
  if (watching_.empty()) watching_.Spawn(Watch());
}

Future<Result<Bytes>> Connection::Call(const Request& request, Duration timeout) {
  const Promise<Result<Bytes>> promise;
  const auto keep = [promise](const Result<std::string_view>& reply) {
    promise.Set(reply.ok() ? Result<Bytes>(Bytes::Copy(*reply)) : reply.error());
  };
  Send(std::vector<std::string_view>(request.begin(), request.end()), keep, timeout);
  return promise.future();
}

void Connection::AllowWork(Duration time, const Request& read) {
  waiting_.back().work_time = time;
  if (time > 0s && !read.empty()) waiting_.back().copy = std::make_unique<Copy>(read);
}

void Connection::Prefetch() const {
  varve::Prefetch(this, sizeof(*this));
  varve::Prefetch(stream_.get(), sizeof(Stream));
  if (!waiting_.empty()) varve::Prefetch(&waiting_.front(), sizeof(Waiting));
}

void Connection::Dial() {
  const Result<Address> address = ParseAddress(address_);
  if (!address.ok()) {
    refusal_ = address.error();
    return;
  }
  Stream::Handler& handler = *this;
  stream_ = std::make_unique<Stream>(handler, *address, credentials_.tls);
  held_.emplace();
  LogIn(0);
}

void Connection::Greet(const Request& request,
                       absl::AnyInvocable<Status(std::string_view)> on_reply,
                       absl::AnyInvocable<Status(const Error&)> on_error) {
  std::string bytes;
  AppendRequest(bytes, std::vector<std::string_view>(request.begin(), request.end()));
  stream_->Write(bytes);
  auto handler = [this, on_reply = std::move(on_reply),
                  on_error = std::move(on_error)](const Result<std::string_view>& reply) mutable {
    if (!stream_) return;  // It was dropped first.
    Status taken = reply.ok() ? on_reply(*reply) : reply.error();
    if (!reply.ok() && on_error) taken = on_error(reply.error());
    if (!taken.ok()) refusal_ = RefusalOf(taken.error(), credentials_);
  };
  waiting_.push_front({std::move(handler), kReplyTimeout, /*end=*/0});
}

void Connection::LogIn(size_t turn) {
  if (credentials_.password.empty()) return CheckCluster();
  Greet({"LOGIN"}, [this, turn](std::string_view reply) { return Prove(reply, turn); });
}

Status Connection::Prove(std::string_view challenge_reply, size_t turn) {
  ASSIGN_OR_RETURN(const std::string_view challenge, ParseText(challenge_reply));
  const Account account = credentials_.accounts()[turn];
  const LoginTerms terms{std::string(challenge), NewChallenge(),
                         credentials_.advertised.contains(address_) ? address_ : "", account.user};
  const auto check = [this, terms, account](std::string_view reply) -> Status {
    const Result<std::string_view> proof = ParseText(reply);
    if (!proof.ok() || *proof != terms.NodeProof(account.password)) {
      return Error{ErrorCode::kUnavailable,
                   "it does not know the password, so it is none of the nodes"};
    }
    CheckCluster();
    return kOk;
  };
  const auto refused = [this, terms, account, turn](const Error& error) -> Status {
    referral_ = ReferralIn(error.message, terms, account.password);
    if (turn == credentials_.spares.size() || !error.message.starts_with("WRONGPASS")) return error;
    LogIn(turn + 1);
    return kOk;
  };
  Request login = {"LOGIN", terms.client_challenge, terms.address,
                   terms.ClientProof(account.password)};
  if (!terms.user.empty()) login.push_back(terms.user);
  Greet(login, check, refused);
  return kOk;
}

void Connection::CheckCluster() {
  if (credentials_.cluster_id.empty()) return SendHeld();
  Greet({"INFO", "varve"}, [this](std::string_view info) -> Status {
    if (info.find("varve_cluster_id:" + credentials_.cluster_id) == std::string_view::npos) {
      return MakeError(ErrorCode::kInvalid, "it now belongs to another cluster than {}",
                       credentials_.cluster_id);
    }
    if (const auto fields = ParseInfo(info); fields.ok()) node_name_ = fields->Text("varve_name");
    SendHeld();
    return kOk;
  });
}

void Connection::SendHeld() {
  if (!held_->empty()) stream_->Write(*held_);
  held_.reset();
}

void Connection::OnClose(const Error& reason) {
  if (!open_ || !held_ || credentials_.tls || !credentials_.advertised.empty()) return Drop(reason);
  Drop(MakeError(reason.code, "{}. If it uses TLS, give --tls or --tls-ca", reason.message));
}

void Connection::OnOpen() {
  open_ = true;
  stream_->ResetOnClose();
}

// One slow poll for the connection costs far less than a timer for each request.
Task<> Connection::Watch() {
  while (!waiting_.empty()) {
    co_await Sleep(refusal_ ? 0s : std::min<Duration>(waiting_.front().timeout / 4, 500ms));
    TakeReplyToCopy();
    if (const Status sound = CheckProgress(); !sound.ok()) Drop(sound.error());
  }
}

Status Connection::CheckProgress() {
  if (refusal_) return *refusal_;
  if (waiting_.empty()) return kOk;
  const Instant now = Now();
  const Waiting& first = waiting_.front();
  const bool sending = open_ && !held_;
  if (int in_kernel = 0; sending && arrived_bytes_ < first.end &&
                         ioctl(stream_->socket_number(), SIOCOUTQ, &in_kernel) == 0) {
    const uint64_t unsent = stream_->queued_bytes() + in_kernel;
    const uint64_t arrived = queued_bytes_ - std::min(queued_bytes_, unsent);
    if (arrived > arrived_bytes_ && arrived < first.end) silent_since_ = now;
    arrived_bytes_ = arrived;
  }
  const Instant heard = std::clamp(alive_at_, silent_since_, silent_since_ + first.work_time);
  if (now - heard >= first.timeout) {
    return MakeError(ErrorCode::kUnavailable, "no answer within {}", FormatDuration(first.timeout));
  }
  if (sending && first.work_time > 0s && now - heard >= first.timeout / 3 && pinging_.empty()) {
    pinging_.Spawn(Ping(first.timeout));
  }
  return kOk;
}

Task<> Connection::Ping(Duration timeout) {
  auto other = std::make_unique<Connection>(address_, credentials_);
  if (!(co_await other->Call({"PING"}, timeout)).ok()) co_return;
  // Behind a balancer another node may have answered, and is asked whether this one is live.
  if (other->node_name_ != node_name_) {
    const Result<Bytes> reply = co_await other->Call({"NODES"}, timeout);
    const auto nodes = reply.ok() ? ParseNodes(reply->view()) : reply.error();
    if (!nodes.ok() || std::ranges::count(*nodes, node_name_, &NodeEntry::name) == 0) co_return;
    Copy* copy = waiting_.empty() ? nullptr : waiting_.front().copy.get();
    if (copy != nullptr && !copy->reply) {
      copy->reply = other->Call(copy->read, timeout);
      other->AllowWork(waiting_.front().work_time);
      copy->connection = std::move(other);
    }
  }
  alive_at_ = Now();
}

// A copy that fails is forgotten, since the first may yet succeed.
void Connection::TakeReplyToCopy() {
  Copy* copy = waiting_.empty() ? nullptr : waiting_.front().copy.get();
  if (copy == nullptr || !copy->reply || !copy->reply->ready()) return;
  const Result<Bytes> reply = copy->reply->Take();
  copy->reply.reset();
  if (!reply.ok()) return;
  ReplyHandler handler = std::move(waiting_.front().handler);
  waiting_.pop_front();
  handler(reply->view());
  Drop({ErrorCode::kUnavailable, "another node at its address answered first"});
}

void Connection::OnData(std::string_view bytes) {
  silent_since_ = Now();
  const bool continued = !partial_reply_.empty();
  if (continued) partial_reply_ += bytes;
  const Result<size_t> delivered = Deliver(continued ? partial_reply_ : bytes);
  if (!delivered.ok()) return Drop(delivered.error());
  if (continued) {
    partial_reply_.erase(0, *delivered);
  } else {
    partial_reply_ = bytes.substr(*delivered);
  }
  if (held_ && partial_reply_.size() > kMostGreetingBytes) {
    return Drop({ErrorCode::kUnavailable, "it is not a Varve node"});
  }
  if (partial_reply_.size() < kHeadBytes || waiting_.empty()) return;
  if (const auto head = std::exchange(waiting_.front().head, std::nullopt)) {
    head->Set(Bytes(partial_reply_.substr(0, kHeadBytes)));
  }
}

Result<size_t> Connection::Deliver(std::string_view bytes) {
  size_t delivered = 0;
  while (delivered < bytes.size()) {
    ASSIGN_OR_RETURN(const size_t size, framer_.Measure(bytes.substr(delivered)));
    if (size == 0) break;
    const std::string_view reply = bytes.substr(delivered, size);
    if (reply.starts_with(kNoRoom)) {
      return refusal_.emplace(ErrorCode::kUnavailable, ReplyOrError(reply).error().message);
    }
    if (waiting_.empty()) return MakeError(ErrorCode::kInvalid, "unasked reply {}", Quoted(reply));
    ReplyHandler handler = std::move(waiting_.front().handler);
    waiting_.pop_front();
    handler(ReplyOrError(reply));
    if (refusal_) return *refusal_;
    delivered += size;
  }
  return delivered;
}

void Connection::Drop(const Error& reason) {
  const bool doubtful = open_ && !refusal_ && !held_;
  const Error error = MakeError(doubtful ? ErrorCode::kUnknown : reason.code, "{} {}: {}",
                                doubtful ? "lost the connection to" : "cannot connect to", address_,
                                reason.message);
  stream_.reset();
  pinging_.Cancel();
  open_ = false;
  arrived_bytes_ = queued_bytes_;
  refusal_.reset();
  held_.reset();
  framer_ = {};
  partial_reply_.clear();
  for (Waiting& waiting : std::exchange(waiting_, {})) waiting.handler(error);
}

}  // namespace varve::client
