// The floor: a stand-in for a node, which only replies.
#pragma once

#include <string>

#include "bench/floor/reply_server.h"
#include "client/connection.h"

namespace varve::bench {

// What every floor server gives as its cluster's id.
inline constexpr std::string_view kFloorId = "floor";

// Answers the benchmark's requests at once, with replies of a node's shapes and sizes. Every key is
// present, every write commits, and nothing is stored. INFO gives `name`.
ResponderMaker FloorResponders(std::string name);

// Waits until `drivers` open connections to the floor server have called this. Keep the connection
// open for the run, so that the others see it too.
Task<Status> MeetAtFloor(client::Connection& connection, uint64_t drivers);

}  // namespace varve::bench
