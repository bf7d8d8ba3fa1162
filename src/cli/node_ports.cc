#include "cli/node_ports.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <cstring>

#include <absl/cleanup/cleanup.h>

namespace varve {
namespace {

// `given` if it has a host, or else the clients' address with `offset` added to its port.
Result<Address> OrBeside(const Address& given, const Address& clients, int offset) {
  if (!given.host.empty()) return given;
  if (clients.port == 0) return clients;
  if (clients.port + offset > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalid,
                     "port {} + {} is too high: give --peer-listen and --http-listen", clients.port,
                     offset);
  }
  return Address{clients.host, static_cast<uint16_t>(clients.port + offset)};
}

Result<std::unique_ptr<Listener>> Listen(std::string_view flag, const Address& address,
                                         bool guarded, std::string_view guards,
                                         decltype(&Listener::Open) open = Listener::Open) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, Resolve(address));
  if (!guarded && !endpoint.IsLoopback()) {
    return MakeError(ErrorCode::kInvalid, "{} {} is not loopback, so it needs {}", flag,
                     address.ToString(), guards);
  }
  auto listener = open(endpoint.ToAddress());
  if (!listener.Is(ErrorCode::kInvalid)) return listener;
  return MakeError(ErrorCode::kInvalid, "{}. Choose another with {}", listener.error().message,
                   flag);
}

// The address of the first network interface that other machines might reach.
Result<std::string> OutwardHost() {
  ifaddrs* interfaces = nullptr;
  getifaddrs(&interfaces);
  const absl::Cleanup release = [interfaces] { freeifaddrs(interfaces); };
  for (const ifaddrs* next = interfaces; next != nullptr; next = next->ifa_next) {
    if (next->ifa_addr == nullptr || next->ifa_addr->sa_family != AF_INET ||
        (next->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) != IFF_RUNNING) {
      continue;
    }
    Endpoint endpoint{.size = sizeof(sockaddr_in)};
    std::memcpy(&endpoint.storage, next->ifa_addr, endpoint.size);
    return endpoint.ToAddress().host;
  }
  // A machine may boot before its switch. Loopback would then have every node dial itself for good.
  return Error{ErrorCode::kUnavailable,
               "no network interface is up with an IPv4 address to give to other nodes. Try again "
               "once one is, or give --advertise"};
}

Result<std::string> Advertised(const std::string& advertise, const Address& asked,
                               const Listener& listener) {
  Address address{advertise, listener.address().port};
  if (advertise.empty()) address.host = asked.host;
  if (advertise.empty() && listener.endpoint().IsWildcard()) {
    ASSIGN_OR_RETURN(address.host, OutwardHost());
  }
  const bool has_port = std::ranges::count(advertise, ':') == 1;
  if (has_port || !ParseAddress(address.ToString()).ok()) {
    return MakeError(ErrorCode::kInvalid, "--advertise takes a host with no port, not {}",
                     Quoted(advertise));
  }
  return address.ToString();
}

}  // namespace

Result<NodePorts> NodePorts::Open(const ServeOptions& options) {
  ASSIGN_OR_RETURN(const Address peer,
                   OrBeside(options.peer_listen, options.listen, kPeerPortOffset));
  ASSIGN_OR_RETURN(const Address http,
                   OrBeside(options.http_listen, options.listen, kHttpPortOffset));
  const SecretOptions& secrets = options.secrets;
  constexpr std::string_view kForClients = "--password-file or --users-file";
  NodePorts ports{
      .self = {.name = options.name, .may_lead = !options.never_lead, .zone = options.zone}};
  ASSIGN_OR_RETURN(ports.client, Listen("--listen", options.listen, secrets.guard_clients(),
                                        kForClients, Listener::Bind));
  ASSIGN_OR_RETURN(ports.peer, Listen("--peer-listen", peer, secrets.guard_peers(),
                                      "--peer-secret-file or --password-file"));
  ASSIGN_OR_RETURN(ports.http, Listen("--http-listen", http, secrets.guard_clients(), kForClients));
  ASSIGN_OR_RETURN(ports.self.client_address,
                   Advertised(options.advertise, options.listen, *ports.client));
  ASSIGN_OR_RETURN(ports.self.peer_address, Advertised(options.advertise, peer, *ports.peer));
  return ports;
}

}  // namespace varve
