#pragma once

#include <functional>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "sequencer/sequencer.h"

namespace varve {

// While followers have many LATEST reads, the leader confirms records only between lulls. A lull is
// its promise to confirm nothing until a given time, so a follower that has all the records before
// it can answer without asking (F8). The leader waits for nobody: a lull ends by its own clock.
class Lulls {
 public:
  // `announce` is given the end of each lull, after the records before it have been confirmed.
  Lulls(NodeContext& node, Sequencer& sequencer, std::function<void(Instant)> announce);

  // A follower has probed because a read was waiting.
  void OnReadWaited(const std::string& follower);

 private:
  Task<> Run();
  bool wanted() const { return Now() < wanted_until_ && node_.shared.freezes.counted(); }

  NodeContext& node_;
  Sequencer& sequencer_;
  std::function<void(Instant)> announce_;
  Instant counted_since_ = kLongAgo;
  size_t probes_ = 0;
  std::string last_counted_;
  Instant wanted_until_ = kLongAgo;
  Signal wanted_;
  TaskScope tasks_;
};

}  // namespace varve
