#include "net/congestion_control.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

#include "base/counter.h"
#include "flow/queue_gauge.h"

namespace varve {
namespace {

Counter links_queued("peer_links_queued", "Times a link left BBR because its round trips queued");

constexpr Duration kReviewSpacing = 50ms;
// A busy network that is not full stays well within this. The kernel keeps the least round trip.
constexpr QueueTolerance kTolerance{.factor = 2, .margin = 25ms};
constexpr Duration kCalmTime = 1s;

bool Uses(int socket, std::string_view algorithm) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data() == algorithm;
}

void Use(int socket, std::string_view algorithm) {
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
}

}  // namespace

void CongestionControl::Review(int socket, Instant now) {
  if (now < reviewed_at_ + kReviewSpacing) return;
  reviewed_at_ = now;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  OnRoundTrip(socket, {.least = info.tcpi_min_rtt * 1us, .smoothed = info.tcpi_rtt * 1us}, now);
}

void CongestionControl::OnRoundTrip(int socket, RoundTrip trip, Instant now) {
  if (trip.smoothed <= kTolerance.Over(trip.least)) {
    if (!queued_at_ || now < *queued_at_ + kCalmTime) return;
    Use(socket, "bbr");
    queued_at_.reset();
  } else if (queued_at_) {
    queued_at_ = now;
  } else if (Uses(socket, "bbr")) {
    // Starting BBR afresh clears the low threshold that it leaves, so Reno's window can double.
    for (const std::string_view algorithm : {"reno", "bbr", "reno"}) Use(socket, algorithm);
    links_queued.Add();
    queued_at_ = now;
  }
}

}  // namespace varve
