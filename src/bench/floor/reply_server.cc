#include "bench/floor/reply_server.h"

#include <deque>

#include "base/future.h"
#include "client/resp.h"
#include "net/resources.h"
#include "net/stream.h"

namespace varve::bench {
namespace {

// A connection with this much unsent is not served until the client has read it.
constexpr size_t kMostUnsentBytes = 1 * kMiB;

class Caller final : private Stream::Handler {
 public:
  Caller(Descriptor socket, std::unique_ptr<Responder> responder)
      : responder_(std::move(responder)), stream_(*this, std::move(socket)) {}

  Future<Done> closed() const { return closed_.future(); }

 private:
  void OnData(std::string_view bytes) override {
    if (unanswered_.empty()) {
      unanswered_ = bytes.substr(Answer(bytes));
    } else {
      unanswered_ += bytes;
      unanswered_.erase(0, Answer(unanswered_));
    }
  }
  void OnDrained() override {
    if (!std::exchange(held_back_, false)) return;
    stream_.ResumeReading();
    OnData({});
  }
  void OnClose(const Error& /*reason*/) override { closed_.Set({}); }

  // Answers the whole requests at the start of `bytes`, and gives their size.
  size_t Answer(std::string_view bytes) {
    thread_local std::vector<std::string_view> words;
    WriteQueue out;
    size_t answered = 0;
    while (answered < bytes.size() && !held_back_) {
      const Result<size_t> size = framer_.Measure(bytes.substr(answered));
      if (size.ok() && *size == 0) break;
      client::ReplyReader request(bytes.substr(answered, size.ok() ? *size : 0));
      words.resize(request.Array());
      for (std::string_view& word : words) word = request.Text();
      if (words.empty() || !request.Finish().ok()) {
        stream_.Close();
        answered = bytes.size();
        break;
      }
      responder_->Answer(words, out);
      answered += *size;
      held_back_ = stream_.queued_bytes() + out.size() > kMostUnsentBytes;
    }
    if (held_back_) stream_.PauseReading();
    stream_.Write(out);
    return answered;
  }

  std::unique_ptr<Responder> responder_;
  client::ReplyFramer framer_;
  std::string unanswered_;
  bool held_back_ = false;
  Stream stream_;
  Promise<Done> closed_;
};

Task<> Serve(Descriptor socket, std::unique_ptr<Responder> responder) {
  Caller caller(std::move(socket), std::move(responder));  // NOLINT(misc-const-correctness)
  co_await caller.closed();
}

}  // namespace

Task<> ServeReplies(std::unique_ptr<Listener> listener, size_t threads, ResponderMaker make) {
  RaiseOpenFileLimit();
  std::deque<EventLoop> loops = ServingLoops(threads);
  for (EventLoop& loop : loops) loop.Start("replies");
  size_t accepted = 0;
  listener->Start([&](Descriptor socket) {
    EventLoop& loop = loops[accepted++ % loops.size()];
    loop.Post([&loop, socket = std::move(socket), responder = make()]() mutable {
      loop.tasks().Spawn(Serve(std::move(socket), std::move(responder)));
    });
  });
  const Promise<Done> never;
  co_await never.future();
}

}  // namespace varve::bench
