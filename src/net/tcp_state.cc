#include "net/tcp_state.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace varve {
namespace {

tcp_info InfoOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

Quiet QuietOf(const tcp_info& info) {
  return {.since_data = 1ms * std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent),
          .since_packet = 1ms * std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv)};
}

}  // namespace

size_t UnacknowledgedBytes(int socket) {
  int count = 0;
  ioctl(socket, SIOCOUTQ, &count);
  return count;
}

void ResetWhenSilent(int socket, Duration patience) {
  constexpr int kIdleSeconds = 1;
  constexpr int kIntervalSeconds = 1;
  const int probes = static_cast<int>(patience / 1s) - kIdleSeconds;
  const int on = 1;
  setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof(on));
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &kIdleSeconds, sizeof(int));
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPINTVL, &kIntervalSeconds, sizeof(int));
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPCNT, &probes, sizeof(int));
}

Duration SilenceOf(int socket) { return SilenceOf(InfoOf(socket)); }

Duration SilenceOf(const tcp_info& info) {
  // Behind a shut window the kernel asks ever more seldom, so silence there proves nothing until
  // several of its probes have gone unanswered. Bytes also stay unsent if this machine's link is
  // down, and then the window is open.
  constexpr int kTellingProbes = 3;
  const bool shut = info.tcpi_snd_wnd == 0 ||
                    info.tcpi_snd_wnd < std::min(info.tcpi_notsent_bytes, info.tcpi_snd_mss);
  if (shut) return info.tcpi_probes < kTellingProbes ? 0s : QuietOf(info).since_packet;
  // If the window shut on bytes in flight, their timer backs off with no resend counted. Once the
  // window opens, the kernel asks nothing until that timer fires, so silence starts only then.
  const bool backed_off = info.tcpi_unacked > 0 && info.tcpi_backoff > info.tcpi_retransmits;
  if (backed_off && info.tcpi_retransmits < kTellingProbes) {
    const Duration since_sent = 1ms * info.tcpi_last_data_sent;
    // Times are in whole ticks, and an answer often comes in the tick of what it answers.
    const bool unanswered = info.tcpi_retransmits > 0 && since_sent < QuietOf(info).since_packet;
    return unanswered ? since_sent : 0s;
  }
  return QuietOf(info).since_packet;
}

bool WasSlowToOpen(int socket) { return InfoOf(socket).tcpi_total_retrans > 0; }

Quiet QuietOf(int socket) { return QuietOf(InfoOf(socket)); }

}  // namespace varve
