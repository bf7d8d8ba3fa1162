#include "store/s3/curl_poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/invariant.h"

namespace varve {
namespace {

Instant SteadyNow() { return std::chrono::steady_clock::now(); }

}  // namespace

CurlPoller::CurlPoller()
    : poller_(epoll_create1(EPOLL_CLOEXEC)), waker_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  INVARIANT(poller_ >= 0 && waker_ >= 0, "a starting process has descriptors to spare");
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = waker_}};
  epoll_ctl(poller_, EPOLL_CTL_ADD, waker_, &event);
}

CurlPoller::~CurlPoller() {
  close(waker_);
  close(poller_);
}

void CurlPoller::Serve(CURLM* multi) {
  multi_ = multi;
  curl_multi_setopt(multi, CURLMOPT_SOCKETFUNCTION, &CurlPoller::OnSocket);
  curl_multi_setopt(multi, CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi, CURLMOPT_TIMERFUNCTION, &CurlPoller::OnTimer);
  curl_multi_setopt(multi, CURLMOPT_TIMERDATA, this);
}

void CurlPoller::Poll(Instant until) {
  const Instant now = SteadyNow();
  const auto wait =
      std::chrono::ceil<std::chrono::milliseconds>(std::max(std::min(until, timer_), now) - now);
  std::array<epoll_event, 64> events{};
  const int count = epoll_wait(poller_, events.data(), events.size(), static_cast<int>(wait / 1ms));
  const std::span ready = std::span(events).first(std::max(count, 0));
  for (const epoll_event& event : ready) {
    if (event.data.fd == waker_ || wanted_.contains(event.data.fd)) continue;
    epoll_ctl(poller_, EPOLL_CTL_DEL, event.data.fd, nullptr);
  }
  int running = 0;
  for (const epoll_event& event : ready) {
    if (!wanted_.contains(event.data.fd)) continue;
    const auto flag = [&](uint32_t mask, int bit) { return (event.events & mask) != 0 ? bit : 0; };
    curl_multi_socket_action(
        multi_, event.data.fd,
        flag(EPOLLIN | EPOLLHUP | EPOLLERR, CURL_CSELECT_IN) | flag(EPOLLOUT, CURL_CSELECT_OUT),
        &running);
  }
  if (timer_ > SteadyNow()) return;
  timer_ = Instant::max();
  curl_multi_socket_action(multi_, CURL_SOCKET_TIMEOUT, 0, &running);
}

void CurlPoller::Wake() const { eventfd_write(waker_, 1); }

int CurlPoller::OnSocket(CURL* /*easy*/, curl_socket_t socket, int what, CurlPoller* poller,
                         void* /*mark*/) {
  if (what == CURL_POLL_REMOVE) {
    poller->wanted_.erase(socket);
    return 0;
  }
  poller->wanted_.insert(socket);
  epoll_event event{.events = ((what & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) |
                              ((what & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U),
                    .data = {.fd = socket}};
  if (epoll_ctl(poller->poller_, EPOLL_CTL_ADD, socket, &event) != 0) {
    epoll_ctl(poller->poller_, EPOLL_CTL_MOD, socket, &event);
  }
  return 0;
}

// NOLINTNEXTLINE(*-runtime-int)
int CurlPoller::OnTimer(CURLM* /*multi*/, long milliseconds, CurlPoller* poller) {
  poller->timer_ = milliseconds < 0 ? Instant::max() : SteadyNow() + 1ms * milliseconds;
  return 0;
}

}  // namespace varve
