#include "client/connection.h"

#include <array>

#include "base/async.h"
#include "base/prefetch.h"
#include "base/quantities.h"

namespace varve::client {

void Connection::Send(std::span<const std::string_view> words, ReplyHandler handler,
                      Duration timeout) {
  if (waiting_.empty()) silent_since_ = Now();
  if (!stream_) Dial();
  if (held_) {
    AppendRequest(*held_, words);
  } else if (stream_) {
    thread_local std::string request;
    request.clear();
    AppendRequest(request, words);
    stream_->Write(request);
  }
  waiting_.push_back({std::move(handler), timeout});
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
    if (refusal_) {
      Drop(*refusal_);
    } else if (!waiting_.empty() && Now() - silent_since_ >= waiting_.front().timeout) {
      Drop(MakeError(ErrorCode::kUnavailable, "no answer within {}",
                     FormatDuration(waiting_.front().timeout)));
    }
  }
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
  const bool doubtful = open_ && !refusal_;
  const Error error = MakeError(doubtful ? ErrorCode::kUnknown : reason.code, "{} {}: {}",
                                doubtful ? "lost the connection to" : "cannot connect to", address_,
                                reason.message);
  stream_.reset();
  open_ = false;
  refusal_.reset();
  held_.reset();
  framer_ = {};
  partial_reply_.clear();
  for (Waiting& waiting : std::exchange(waiting_, {})) waiting.handler(error);
}

}  // namespace varve::client
