// What the kernel can tell of the other end of a TCP connection.
#pragma once

#include "base/types.h"

struct tcp_info;  // NOLINT(readability-identifier-naming): the name is the kernel's.

namespace varve {

// The bytes that the kernel has taken and the other machine has not yet acknowledged.
size_t UnacknowledgedBytes(int socket);

// Makes the kernel reset an idle connection whose other machine has answered nothing for
// `patience`, which is some whole seconds. A process that is stopped or slow still answers.
void ResetWhenSilent(int socket, Duration patience);
// How long the other machine has answered neither probes nor bytes. The kernel does not probe while
// bytes are in flight. TCP_USER_TIMEOUT would cover both, but it also ends a connection whose
// reader only rests.
Duration SilenceOf(int socket);
Duration SilenceOf(const tcp_info& info);
// For a socket that has just been accepted: whether its handshake had to be resent.
bool WasSlowToOpen(int socket);

// How long it is since data last went either way, and since the other machine last sent anything.
struct Quiet {
  Duration since_data{};
  Duration since_packet{};
};
Quiet QuietOf(int socket);

}  // namespace varve
