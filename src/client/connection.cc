#include "client/connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/async.h"
#include "base/prefetch.h"
#include "base/quantities.h"
#include "client/info.h"

namespace varve::client {
namespace {

// A node that has all the clients that it allows says this, as Redis does, and reads nothing.
constexpr std::string_view kNoRoom = "-ERR max number of clients reached";

}  // namespace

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
  if (!credentials_.password.empty()) {
    const std::array<std::string_view, 2> login{"AUTH", credentials_.password};
    Send(login, [this](const Result<std::string_view>& reply) {
      if (reply.Is(ErrorCode::kInvalid)) refusal_ = reply.error();
    });
  }
  if (!credentials_.cluster_id.empty()) {
    const std::array<std::string_view, 2> ask{"INFO", "varve"};
    Send(ask, [this](const Result<std::string_view>& info) { CheckCluster(info); });
    held_.emplace();
  }
}

void Connection::CheckCluster(const Result<std::string_view>& info) {
  if (!stream_) return;  // It was dropped first.
  if (!info.ok()) {
    refusal_ = Error{info.Is(ErrorCode::kInvalid) ? ErrorCode::kInvalid : ErrorCode::kUnavailable,
                     info.error().message};
  } else if (info->find("varve_cluster_id:" + credentials_.cluster_id) == std::string_view::npos) {
    refusal_ = MakeError(ErrorCode::kInvalid, "it now belongs to another cluster than {}",
                         credentials_.cluster_id);
  } else {
    if (const auto fields = ParseInfo(*info); fields.ok()) node_name_ = fields->Text("varve_name");
    stream_->Write(*held_);
    held_.reset();
  }
}

void Connection::OnOpen() {
  open_ = true;
  stream_->ResetOnClose();
}

// One slow poll for the connection costs far less than a timer for each request.
Task<> Connection::Watch() {
  while (!waiting_.empty()) {
    co_await Sleep(refusal_ ? 0s : std::min<Duration>(waiting_.front().timeout / 4, 500ms));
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
  Connection other(address_, credentials_);
  if (!(co_await other.Call({"PING"}, timeout)).ok()) co_return;
  // Behind a balancer another node may have answered, and is asked whether this one is live.
  if (other.node_name_ != node_name_) {
    const Result<Bytes> reply = co_await other.Call({"NODES"}, timeout);
    const auto nodes = reply.ok() ? ParseNodes(reply->view()) : reply.error();
    if (!nodes.ok() || std::ranges::count(*nodes, node_name_, &NodeEntry::name) == 0) co_return;
  }
  alive_at_ = Now();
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
