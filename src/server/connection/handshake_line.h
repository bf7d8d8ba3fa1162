#pragma once

#include <functional>
#include <list>

#include "base/async.h"
#include "net/event_loop.h"

namespace varve::resp {

// Where one thread's new sockets wait for their TLS handshakes, each of which costs as much as a
// thousand requests. A socket joins the line once its client's hello has come, and a few go at a
// time, so the loop serves the clients that are in, or half way in. A client that closes leaves the
// line. When the line is long the newest goes first: in their order, each would be served just as
// it gave up, and a crowd that keeps trying would never get in.
class HandshakeLine {
 public:
  // Takes a socket and how long it waited. The socket is invalid if its client has gone.
  using Handler = std::function<void(Descriptor, Duration)>;

  HandshakeLine();

  void Join(Descriptor socket, Handler handler);
  // Closes the sockets, and calls no handler. Returns how many there were.
  size_t Clear();

 private:
  class Waiter final : private Pollable {
   public:
    Waiter(HandshakeLine& line, Handler handler) : line_(line), handler_(std::move(handler)) {}

    void Enter(Descriptor socket, std::list<Waiter>::iterator place);
    // Destroys this.
    void Leave(bool gone);
    Duration waited() const { return Elapsed(since_, Now()); }

   private:
    void OnReady(uint32_t events) override;

    HandshakeLine& line_;
    Handler handler_;
    std::list<Waiter>* list_ = &line_.silent_;
    std::list<Waiter>::iterator place_;
    Instant since_ = Now();
  };

  Task<> LetIn();
  Task<> LetSilentIn();

  // Both have the oldest first.
  std::list<Waiter> silent_;
  std::list<Waiter> waiting_;
  Signal joined_;
  TaskScope tasks_;
};

}  // namespace varve::resp
