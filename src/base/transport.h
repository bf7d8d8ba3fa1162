// Connections between nodes. Everything here runs on the node's protocol executor, except that
// a service may have an executor of its own, on which its links are accepted.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/types.h"

namespace varve {

// The largest commit, with its keys, fits in one message.
inline constexpr size_t kMaxPeerMessageBytes = 128 * kMiB;

// Whole messages, in order and at most once, until the link breaks. It can also stall in silence.
// Destroying a link closes it: no handler runs after that, and messages still queued may be lost.
class Link {
 public:
  struct Handlers {
    std::function<void(Bytes message)> on_message;
    std::function<void()> on_close;  // At most once, and last. Also for a failed dial.
    // The peer has taken a step in opening the link. It may be null, and must not destroy the link.
    std::function<void()> on_opening;
  };

  virtual ~Link() = default;

  // Call once, at once. A handler may destroy the link, and never runs inside Start or Send.
  virtual void Start(Handlers handlers) = 0;
  // Queues the message, even while the link is still connecting.
  virtual void Send(Bytes message) = 0;
  // Hands what is queued to the network now, and not at the end of the turn. No handler runs.
  virtual void Flush() = 0;
  // Bytes sent that the network has not yet taken.
  virtual size_t queued_bytes() const = 0;
  // Whether anything that was flushed has yet to leave this machine.
  virtual bool backed_up() const = 0;
};

// What a link is for. The dialler names it, and the other end has a handler for each.
enum class PeerService : uint8_t { kLeader, kRelay, kCache, kGreeting, kProof, kDeputy, kMerge };
inline constexpr size_t kPeerServices = 7;

// Gives links only to and from peers that have proved that they belong to the cluster.
class Transport {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Link>)>;

  virtual ~Transport() = default;

  virtual std::unique_ptr<Link> Dial(const std::string& address, PeerService service) = 0;
  // Replaces the handler of the service's incoming links. Without one they are closed.
  virtual void OnAccept(PeerService service, AcceptHandler handler) = 0;
};

}  // namespace varve
