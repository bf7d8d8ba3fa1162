#pragma once

#include <memory>
#include <vector>

#include "sim/cluster/connection.h"
#include "sim/run/stage.h"

namespace varve::sim {

// Makes calls, and records each with its answer in the history, however late that comes.
class Client {
 public:
  // Starts with a connection to any machine.
  explicit Client(Stage& stage);

  // The old connection stays open, so its requests may still be served.
  void MoveTo(Machine& machine);
  void MoveAnywhere() { MoveTo(random_.Pick(stage_.machines)); }
  void HangUp();
  bool connected() const { return connections_.back()->open(); }

  // Returns at once, so that calls can be pipelined. The future gives the call's record.
  Future<const Operation*> Send(Call call);
  // Sends it to any node. Null if it lost patience, and moved to another.
  Task<const Operation*> Ask(Call call);

  // Puts the commit in the history, with a marker unless it is `harmless`.
  Write& Prepare(Commit commit, bool harmless = false);

 private:
  template <typename T>
  Task<> Record(Operation& operation, T& call, Promise<const Operation*> done);

  Stage& stage_;
  Random random_ = stage_.world().Stream("client's moves");
  Machine* machine_ = nullptr;
  std::optional<size_t> connection_id_;
  WorldTime connected_at_;
  std::vector<std::unique_ptr<Connection>> connections_;
  TaskScope calls_;
};

}  // namespace varve::sim
