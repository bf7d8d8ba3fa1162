// What the kernel can tell of the other end of a TCP connection.
#pragma once

#include "base/types.h"

namespace varve {

// The bytes that the kernel has taken and the other machine has not yet acknowledged.
size_t UnacknowledgedBytes(int socket);

// Makes the kernel reset an idle connection whose other machine has answered nothing for
// `patience`, which is some whole seconds. A process that is stopped or slow still answers.
void ResetWhenSilent(int socket, Duration patience);
// The same test for a connection with bytes in flight, which the kernel does not probe.
// TCP_USER_TIMEOUT would cover both, but it also ends a connection whose reader only rests.
bool LeavesBytesUnanswered(int socket, Duration patience);

// How long it is since data last went either way, and since the other machine last sent anything.
struct Quiet {
  Duration since_data{};
  Duration since_packet{};
};
Quiet QuietOf(int socket);

}  // namespace varve
