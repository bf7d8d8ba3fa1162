#pragma once

#include "sim/run/client.h"
#include "sim/run/requests.h"

namespace varve::sim {

// Follows the change feed from node to node, and may keep its place in a cursor of its own.
class Consumer {
 public:
  // Starts at once, and asks for nothing after the plan's duration.
  Consumer(Stage& stage, Requests requests, std::string name);

  bool finished() const { return scope_.empty(); }

 private:
  Task<> Run();
  // Until it is too old, or loses interest.
  Task<> Follow(Timestamp since, ChangeQuery query, bool keeps_cursor);
  Task<> Think();

  Stage& stage_;
  Random random_ = stage_.world().Stream("consumer");
  Requests requests_;
  const std::string name_;
  Client client_{stage_};
  TaskScope scope_;
};

}  // namespace varve::sim
