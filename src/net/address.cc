#include "net/address.h"

#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "net/resolver.h"

namespace varve {
namespace {

Result<Endpoint> LookUp(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve {}: {}", Quoted(address.host),
                     gai_strerror(error));
  }
  const absl::Cleanup release = [found] { freeaddrinfo(found); };
  const addrinfo* chosen = found;
  while (chosen->ai_family != AF_INET && chosen->ai_next != nullptr) chosen = chosen->ai_next;
  Endpoint endpoint{.size = chosen->ai_addrlen};
  std::memcpy(&endpoint.storage, chosen->ai_addr, chosen->ai_addrlen);
  return endpoint;
}

}  // namespace

std::string Address::ToString() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Result<Address> ParseAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      std::ranges::any_of(host, absl::ascii_iscntrl) ||
      host.find_first_of(bracketed ? "[]/ " : "[]/ :") != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalid, "{} is not HOST:PORT, such as 127.0.0.1:7400",
                     Quoted(text));
  }
  return Address{std::string(host), static_cast<uint16_t>(port)};
}

Address Endpoint::ToAddress() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(raw(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::strtoul(port.data(), nullptr, 10))};
}

bool Endpoint::IsLoopback() const {
  const std::string host = ToAddress().host;
  return host.starts_with("127.") || host == "::1";
}

bool Endpoint::IsWildcard() const {
  const std::string host = ToAddress().host;
  return host == "0.0.0.0" || host == "::";
}

Result<Endpoint> Resolve(const Address& address) { return LookUp(address, 0); }

Future<Result<Endpoint>> ResolveAsync(const Address& address) {
  if (auto numeric = LookUp(address, AI_NUMERICHOST); numeric.ok()) {
    return Future<Result<Endpoint>>::Ready(std::move(numeric));
  }
  static const auto resolver = std::make_shared<Resolver>(Resolve);
  return resolver->Find(address);
}

}  // namespace varve
