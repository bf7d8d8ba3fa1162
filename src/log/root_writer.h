#pragma once

#include <optional>

#include "base/task.h"
#include "catalog/roots.h"
#include "log/epochs.h"

namespace varve {

// Writes a cluster's roots for an epoch whose start is confirmed.
//
// An earlier leader may still have a root on its way, and a failing store can let that replace a
// newer one. But each looks at its gate between finding one number and writing the next, so it
// contends only for the first number that its successor writes. A root that follows its own
// writer's is therefore settled, and only a settled root allows deletes (L10).
class RootWriter {
 public:
  RootWriter(Store& store, ClusterId cluster, Roots& roots, GateId gate)
      : store_(store), cluster_(cluster), roots_(roots), gate_(gate) {}

  // Gives a settled root that names this checkpoint, or a later one. It must be no older than the
  // last which earlier epochs committed, and `confirmed` at or after the slot that committed it.
  // Fails with kExists once the gate is closed. Make one call at a time.
  Task<Result<Root>> Publish(const Manifest& manifest, Slot confirmed);

 private:
  Task<Result<Root>> Settle(Root root);
  Task<Status> MakeDurable(Root found);

  Store& store_;
  ClusterId cluster_;
  Roots& roots_;
  GateId gate_;
  std::optional<int64_t> last_written_;  // Unset unless this writer's last create succeeded.
};

}  // namespace varve
