// Where a node listens unless it is told otherwise.
#pragma once

#include <cstdint>

namespace varve {

inline constexpr const char* kDefaultHost = "127.0.0.1";
inline constexpr uint16_t kDefaultPort = 7400;
// From the clients' port.
inline constexpr int kPeerPortOffset = 1000;
inline constexpr int kHttpPortOffset = 2000;

}  // namespace varve
