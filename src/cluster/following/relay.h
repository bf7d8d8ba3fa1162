#pragma once

#include <list>
#include <memory>

#include "base/transport.h"

namespace varve {

// Passes the leader's pushes on to the followers that dial this node. It keeps no records
// and hears nothing from them: a child that lacks anything goes back to the leader. Destroying it
// sends them all back.
class Relay {
 public:
  // A child with more than `queue_bytes` unsent is dropped (W7).
  Relay(Transport& transport, size_t queue_bytes);
  ~Relay();

  // Sends the message at once, so that no child waits while this node applies the record.
  void Pass(const Bytes& message);
  bool empty() const { return children_.empty(); }

 private:
  void Accept(std::unique_ptr<Link> link);

  Transport& transport_;
  const size_t queue_bytes_;
  std::list<std::unique_ptr<Link>> children_;
};

}  // namespace varve
