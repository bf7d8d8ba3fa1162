#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/future.h"
#include "base/result.h"

namespace varve {

struct Address {
  std::string host;  // A name or a number. IPv6 has no brackets here.
  uint16_t port = 0;

  // "HOST:PORT", as ParseAddress reads it.
  std::string ToString() const;
  friend bool operator==(const Address&, const Address&) = default;
};

// "127.0.0.1:7400", "[::1]:7400" or "db1.example:7400".
Result<Address> ParseAddress(std::string_view text);

// An address as the system calls take it.
struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  const sockaddr* raw() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* raw() { return reinterpret_cast<sockaddr*>(&storage); }

  Address ToAddress() const;
  bool IsLoopback() const;
  // 0.0.0.0 or ::, which can be listened on but not dialled from another machine.
  bool IsWildcard() const;
};

// Blocks while a name is looked up. Prefers IPv4.
Result<Endpoint> Resolve(const Address& address);
// Never blocks. Ready at once for a number.
Future<Result<Endpoint>> ResolveAsync(const Address& address);

}  // namespace varve
