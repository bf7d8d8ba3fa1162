// A batch as formats 1 and 2 stored it. Released stores hold these bytes, so it may never change.
#pragma once

#include "layers/format2.h"
#include "log/batch.h"

namespace varve::format2 {

struct Batch {
  ClusterTime closed;
  std::vector<Verdict> verdicts;
  std::optional<ClusterState> state;
  std::optional<CheckpointRef> checkpoint;
  bool cut = false;
};

inline varve::Batch Upgrade(const Batch& old) {
  return {.closed = Upgrade(old.closed),
          .verdicts = old.verdicts,
          .state = old.state ? std::optional(Upgrade(*old.state, old.closed.ts)) : std::nullopt,
          .checkpoint = old.checkpoint,
          .cut = old.cut,
          .dated_ts = old.closed.ts};
}

}  // namespace varve::format2
