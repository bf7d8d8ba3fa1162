// Indexes that come and go. Their lookups are filtered scans, and are checked as any others.
#pragma once

#include <vector>

#include "sim/run/client.h"
#include "sim/run/requests.h"

namespace varve::sim {

// Creates and drops indexes, writes rows that they hold, and looks those up.
class IndexUser {
 public:
  // Starts at once, and asks for nothing after the plan's duration.
  IndexUser(Stage& stage, Requests requests);

  bool finished() const { return scope_.empty(); }

 private:
  Task<> Run();
  Task<> WriteRows();
  Task<> LookUp(IndexDefinition index);

  Stage& stage_;
  Random random_ = stage_.world().Stream("index user");
  Requests requests_;
  Client client_{stage_};
  TaskScope scope_;
};

std::vector<RangeQuery> SomeLookups(const IndexDefinition& index);

// For a cluster with no writes and no faults, whose history is let go. Waits until the leader's
// indexes are ready, and its tree has few entries but those that the rows need. Fails if they come
// no nearer to that for `patience`.
Task<Status> AwaitSettledIndexes(Stage& stage, Duration patience);

}  // namespace varve::sim
