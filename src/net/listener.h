#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "net/address.h"
#include "net/event_loop.h"

namespace varve {

// A TCP port that takes connections. Destroying it closes the port.
class Listener final : private Pollable {
 public:
  // Gets each connection's socket, which it may Post to another loop and make a Stream of there.
  // It must not destroy the listener.
  using Handler = std::function<void(Descriptor socket)>;

  // Binds the port now, on any thread, or says why not. Port 0 picks a free one.
  static Result<std::unique_ptr<Listener>> Open(const Address& address);
  // The same in two steps, between which connections are refused.
  static Result<std::unique_ptr<Listener>> Bind(const Address& address);
  Status Listen();

  Listener(Descriptor socket, Endpoint endpoint)
      : socket_(std::move(socket)), endpoint_(endpoint) {}

  // Starts accepting on the current loop, which the listener belongs to from then on.
  void Start(Handler handler);

  // Notes the time, if no connection is waiting to be accepted. On any loop, after Start.
  void NoteIfClear();
  // For the handler: its connection arrived after this time, which was noted.
  Instant arrived_after() const { return arrived_after_; }

  const Endpoint& endpoint() const { return endpoint_; }
  Address address() const { return endpoint_.ToAddress(); }

 private:
  void OnReady(uint32_t events) override;
  Task<> Rest();

  Descriptor socket_;  // Until Start.
  Endpoint endpoint_;
  Handler handler_;
  std::atomic<Instant> clear_at_ = kLongAgo;
  Instant arrived_after_ = kLongAgo;
  TaskScope tasks_;
};

}  // namespace varve
