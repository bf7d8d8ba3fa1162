#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/transport.h"
#include "cache/peers/messages.h"
#include "cache/pieces/options.h"

namespace varve {

// Answers other nodes' requests for pieces, on the cache's executor. A peer that sends a malformed
// request, or asks for more than it may, loses its link.
class PieceServer {
 public:
  using Source = std::function<Task<Result<Bytes>>(Question question)>;

  // A node with no disk has no source. It hangs up at the first request, since to refuse the link
  // itself would look like a fault to the peer.
  PieceServer(const PeerAccess& access, Source source);

 private:
  struct Asker {
    std::unique_ptr<Link> link;
    size_t open_requests = 0;
    uint64_t open_bytes = 0;
    TaskScope tasks;
  };
  using Handle = std::list<Asker>::iterator;

  void Accept(std::unique_ptr<Link> link);
  void OnRequest(Handle asker, const Bytes& message);
  Task<> Answer(Asker& asker, PieceRequest request);

  const Source source_;
  std::list<Asker> askers_;
};

}  // namespace varve
