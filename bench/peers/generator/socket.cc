#include "generator/socket.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstring>
#include <system_error>

namespace varve::peers {
namespace {

constexpr size_t kLeastRoomBytes = 16 << 10;

int Checked(int result, std::string_view call) {
  if (result < 0) Quit(fmt::format("{}: {}", call, std::system_category().message(errno)));
  return result;
}

}  // namespace

void Quit(std::string_view reason) {
  fmt::print(stderr, "{}\n", reason);
  std::_Exit(1);
}

int Socket::Dial(uint16_t port) {
  const int descriptor = Checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  Checked(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
          fmt::format("port {}", port));
  return descriptor;
}

Socket::Socket(int descriptor) : descriptor_(descriptor) {
  const int on = 1;
  Checked(setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
}

Socket::~Socket() { close(descriptor_); }

bool Socket::Send(std::string_view bytes) const {
  return send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

bool Socket::Receive() {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (buffer_.size() < end_ + kLeastRoomBytes) buffer_.resize(2 * (end_ + kLeastRoomBytes));
  const ssize_t bytes = recv(descriptor_, buffer_.data() + end_, buffer_.size() - end_, 0);
  if (bytes > 0) end_ += bytes;
  return bytes > 0;
}

Poller::Poller() : descriptor_(Checked(epoll_create1(0), "epoll_create1")) {}

Poller::~Poller() { close(descriptor_); }

void Poller::Watch(const Socket& socket, void* owner) const {
  epoll_event event{EPOLLIN, {.ptr = owner}};
  Checked(epoll_ctl(descriptor_, EPOLL_CTL_ADD, socket.descriptor(), &event), "epoll_ctl");
}

std::span<const epoll_event> Poller::Wait(Duration timeout) {
  const int ready = epoll_wait(descriptor_, events_.data(), events_.size(), timeout / 1ms);
  return std::span(events_).first(Checked(ready, "epoll_wait"));
}

}  // namespace varve::peers
