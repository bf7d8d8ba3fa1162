#pragma once

#include <deque>

#include "sim/run/client.h"
#include "sim/run/consumer.h"
#include "sim/run/flood.h"
#include "sim/run/indexes.h"
#include "sim/run/requests.h"

namespace varve::sim {

// One client that does all that a client can, at random.
class Actor {
 public:
  using Action = Task<> (Actor::*)(Client&);

  // Some of the actions, several times over if they are to be likelier.
  static std::vector<Action> DrawActions(Random& random);

  // Starts at once, and begins no action after the plan's duration.
  Actor(Stage& stage, Requests requests, std::vector<Action> actions);

  bool finished() const { return scope_.empty(); }

 private:
  Task<> Run(Client& client, std::vector<Action> actions);
  // Null if the call failed, or the client lost patience and moved to another node.
  Task<const Operation*> Try(Client& client, Call call);
  Task<const Operation*> Await(Client& client, Future<const Operation*> answer);
  Future<Done> Think() { return Sleep(random_.Between(0s, stage_.plan.think)); }
  Task<> ScanAt(Client& client, When when);
  // Sends a copy at any later time of the run, as a proxy might.
  Task<> DeliverLate(Write& write);

  Task<> Read(Client& client);
  Task<> Scan(Client& client);
  Task<> Audit(Client& client);
  Task<> WriteOnce(Client& client);
  Task<> WriteThenReadElsewhere(Client& client);
  Task<> ReadThenWrite(Client& client);
  Task<> WriteWithToken(Client& client);
  Task<> Pipeline(Client& client);
  Task<> PipelineReads(Client& client);
  Task<> UsePin(Client& client);
  Task<> Administer(Client& client);

  Stage& stage_;
  Random random_ = stage_.world().Stream("actions");
  Requests requests_;
  Client client_{stage_};
  Client proxy_{stage_};
  TaskScope scope_;
};

// All the clients of a run.
class Workload {
 public:
  explicit Workload(Stage& stage);

  // Whether they have stopped. Some answers may still be on their way.
  bool finished() const;

 private:
  Requests requests_;
  Flood flood_;
  std::deque<Actor> actors_;
  std::deque<Consumer> consumers_;
  std::deque<IndexUser> index_users_;
};

}  // namespace varve::sim
