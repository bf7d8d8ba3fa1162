#include "server/connection/handshake_line.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/counter.h"

namespace varve::resp {
namespace {

constexpr int kHandshakesPerTurn = 4;
// Long enough for the loop to poll, and so to do the handshakes that were let in.
constexpr Duration kTurnInterval = 1ms;
// No client gives up sooner.
constexpr Duration kJammedAfter = 100ms;
constexpr Duration kLongestSilence = 1s;

Counter spared("handshakes_spared", "TLS clients that closed while they waited for a handshake");

}  // namespace

HandshakeLine::HandshakeLine() {
  tasks_.Spawn(LetIn());
  tasks_.Spawn(LetSilentIn());
}

void HandshakeLine::Join(Descriptor socket, Handler handler) {
  const auto place = silent_.emplace(silent_.end(), *this, std::move(handler));
  place->Enter(std::move(socket), place);
}

size_t HandshakeLine::Clear() {
  return std::exchange(silent_, {}).size() + std::exchange(waiting_, {}).size();
}

// So that a connection's own limits apply to them.
Task<> HandshakeLine::LetSilentIn() {
  for (;; co_await Sleep(kLongestSilence / 4)) {
    while (!silent_.empty() && silent_.front().waited() > kLongestSilence) {
      silent_.front().Leave(/*gone=*/false);
    }
  }
}

Task<> HandshakeLine::LetIn() {
  for (;;) {
    while (waiting_.empty()) co_await joined_.Wait();
    const Instant began = Now();
    const bool jammed = waiting_.front().waited() > kJammedAfter;
    for (int i = 0; i < kHandshakesPerTurn && !waiting_.empty(); ++i) {
      (jammed ? waiting_.back() : waiting_.front()).Leave(/*gone=*/false);
    }
    co_await Sleep(kTurnInterval);
    // The loop needs as much time for the rest, or the newest would grow old before it accepted
    // them.
    if (jammed) co_await Sleep(std::min(Elapsed(began, Now()), kJammedAfter));
  }
}

void HandshakeLine::Waiter::Enter(Descriptor socket, std::list<Waiter>::iterator place) {
  place_ = place;
  if (!TryAttach(std::move(socket), EPOLLIN | EPOLLRDHUP).ok()) Leave(/*gone=*/true);
}

void HandshakeLine::Waiter::OnReady(uint32_t events) {
  // A client that has closed even its half can never finish a handshake.
  if (events != EPOLLIN) return Leave(/*gone=*/true);
  Await(EPOLLRDHUP);
  line_.waiting_.splice(line_.waiting_.end(), *std::exchange(list_, &line_.waiting_), place_);
  line_.joined_.Notify();
}

void HandshakeLine::Waiter::Leave(bool gone) {
  spared.Add(gone ? 1 : 0);
  Descriptor socket = gone ? Descriptor() : Detach();
  const Handler handler = std::move(handler_);
  const Duration wait = waited();
  list_->erase(place_);
  handler(std::move(socket), wait);
}

}  // namespace varve::resp
