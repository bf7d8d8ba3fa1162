#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace varve {

// By default TCP sends a lone packet again after 0.2 s, and then 0.4 and 0.8 s, which outlasts a
// lease. Kernels ignore what they lack of this.
inline void ResendQuickly(int socket) {
  constexpr int kTcpRtoMinUs = 45;                   // Since Linux 6.15.
  constexpr int kLeastTimeoutMicroseconds = 50'000;  // Longer than a delayed acknowledgement.
  constexpr int kOn = 1;
  setsockopt(socket, IPPROTO_TCP, kTcpRtoMinUs, &kLeastTimeoutMicroseconds, sizeof(int));
  setsockopt(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &kOn, sizeof(int));
}

}  // namespace varve
