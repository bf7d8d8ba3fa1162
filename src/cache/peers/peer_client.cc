#include "cache/peers/peer_client.h"

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter received_bytes("cache_peer_bytes",
                       "Bytes of tables, blobs and records that came from peers.");
Counter fetches("cache_peer_fetches",
                "Pieces that peers were asked for because a reader missed them.");
Counter failures("cache_peer_failures", "Times a peer was passed over for not answering.");

// A peer replies to every question within its patience, if only with nothing. So a reply that is
// this late means a stuck link, even if pings still pass on the other one.
constexpr Duration kOverdueAfter = 2 * kLongestPatience;

}  // namespace

PeerClient::PeerClient(Transport& transport, Ring& ring, const std::atomic<bool>& congested,
                       std::string address, const CopyTuning& tuning)
    : transport_(transport),
      ring_(ring),
      congested_(congested),
      address_(std::move(address)),
      tuning_(tuning) {
  tasks_.Spawn(Run());
}

void PeerClient::Ask(const Question& question, const Promise<PeerAnswer>& answer) {
  if (!up_ || awaited_.size() >= kMaxAwaitedRequests ||
      awaited_bytes_ + question.most_bytes() > kMaxAwaitedBytes) {
    return answer.Set(std::nullopt);
  }
  if (question.want == Want::kPiece || question.want == Want::kPieceSoon) fetches.Add();
  Send(question, answer);
  stirred_.Notify();
}

void PeerClient::Send(const Question& question, const Promise<PeerAnswer>& answer) {
  const bool bulk =
      question.want == Want::kUnit || question.most_bytes() >= tuning_.bulk_answer_bytes;
  std::unique_ptr<Link>& link = links_[bulk ? 1 : 0];
  if (!link) {
    link = transport_.Dial(address_, PeerService::kCache);
    link->Start({.on_message = [this](const Bytes& message) { OnReply(message); },
                 .on_close = [this] { Fail(); }});
  }
  awaited_.emplace(++requests_, Awaited{answer, question, Now()});
  awaited_bytes_ += question.most_bytes();
  link->Send(Encode(PieceRequest{requests_, question}));
}

void PeerClient::OnReply(const Bytes& message) {
  const Result<PieceReply> reply = Decode<PieceReply>(message);
  if (!reply.ok()) return Fail();
  const auto found = awaited_.find(reply->id);
  if (found == awaited_.end()) return Fail();
  const Question& question = found->second.question;
  const PeerAnswer& bytes = reply->bytes;
  if (bytes && !question.Allows(bytes->size())) return Fail();
  if (bytes) received_bytes.Add(bytes->size());
  found->second.answer.Set(bytes);
  awaited_bytes_ -= question.most_bytes();
  awaited_.erase(found);
  heard_at_ = Now();
}

void PeerClient::Fail() {
  up_ = false;
  ring_.SetPresent(address_, false);
  links_ = {};
  for (const auto& [id, awaited] : std::exchange(awaited_, {})) awaited.answer.Set(std::nullopt);
  awaited_bytes_ = 0;
  stirred_.Notify();
}

Task<> PeerClient::Run() {
  for (;;) {
    up_ = true;
    ring_.SetPresent(address_, true);
    co_await WatchUntilFailure();
    failures.Add();
    Backoff backoff(100ms, 2s);
    do {
      Fail();
      co_await backoff.Wait();
    } while (!co_await AnswersPing(tuning_.long_ping_patience));
    REACHED("cache.peer_came_back");
  }
}

Task<> PeerClient::WatchUntilFailure() {
  while (up_) {
    if (awaited_.empty()) {
      co_await stirred_.Wait();
      continue;
    }
    const Instant since = awaited_.begin()->second.since;
    if (Now() < since + tuning_.ping_after) {
      co_await SleepUntil(since + tuning_.ping_after);
    } else if (Now() > since + kOverdueAfter ||
               !co_await AnswersPing(congested_ ? tuning_.long_ping_patience
                                                : tuning_.ping_patience)) {
      REACHED("cache.peer_fell_silent");
      co_return;
    } else {
      co_await Sleep(tuning_.ping_spacing);
    }
  }
}

Task<bool> PeerClient::AnswersPing(Duration patience) {
  const auto deadline = [this, patience, sent_at = Now()] {
    return std::max(sent_at, std::min(heard_at_, sent_at + tuning_.ping_extension)) + patience;
  };
  co_return (co_await Within(deadline, Ping())).ok();
}

Task<Status> PeerClient::Ping() {
  const Promise<PeerAnswer> answer;
  Send({Want::kPing}, answer);
  if (co_await answer.future()) co_return kOk;
  co_return Error{ErrorCode::kUnavailable, {}};
}

}  // namespace varve
