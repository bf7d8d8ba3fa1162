#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/transport.h"

namespace varve {

// How two nodes show each other that they know the cluster's secret, without sending it:
//
//   both:      "VARVE/5\n", and a challenge: the service that it asks for, and 32 fresh bytes
//   dialler:   HMAC-SHA256(secret, "dial" + its challenge + the other's + the TLS channel binding)
//   acceptor:  the same with "accept", but only if the dialler's signature was right
//
// Every part has a fixed size, so a stranger can make a node hold at most 73 bytes.
class PeerHandshake {
 public:
  enum class Role : uint8_t { kDialler, kAcceptor };

  PeerHandshake(Role role, std::string secret, std::string channel_binding, PeerService asked = {});

  // What to send first.
  std::string Greeting() const;
  // Consumes the handshake's part from the front of `input`, and gives what to send in reply.
  Result<std::string> Receive(std::string_view& input);

  bool proven() const { return proven_; }
  // What the dialler asked for. Call it at the acceptor, once proven.
  PeerService service() const;

 private:
  std::string Statement(Role prover) const;

  Role role_;
  std::string secret_;
  std::string channel_binding_;
  std::string challenge_;
  std::string received_;
  bool proven_ = false;
};

}  // namespace varve
