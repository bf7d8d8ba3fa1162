#pragma once

#include "cluster/node.h"

namespace varve {

// One serving thread's door to the node. Create, use and destroy it on that thread. It outlives its
// sessions.
class Gateway {
 public:
  explicit Gateway(Node& node);
  ~Gateway();

  Node& node() const;
};

}  // namespace varve
