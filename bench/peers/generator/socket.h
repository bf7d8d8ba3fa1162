// Loopback sockets with as few system calls as epoll allows. Any failure ends the program.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace varve::peers {

[[noreturn]] void Quit(std::string_view reason);

// Blocks, so receive only when the Poller says so.
class Socket {
 public:
  static int Dial(uint16_t port);

  explicit Socket(int descriptor);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  int descriptor() const { return descriptor_; }

  // Both are false once the other end has gone.
  bool Send(std::string_view bytes) const;
  bool Receive();

  std::string_view unread() const { return {buffer_.data() + begin_, end_ - begin_}; }
  void Consume(size_t bytes) { begin_ += bytes; }

 private:
  const int descriptor_;
  std::vector<char> buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // May be called from any thread.
  void Watch(const Socket& socket, void* owner) const;
  // Each event's `data.ptr` is the owner of a readable socket. Empty after `timeout`.
  std::span<const epoll_event> Wait(Duration timeout);

 private:
  const int descriptor_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace varve::peers
