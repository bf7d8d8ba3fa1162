#pragma once

#include <deque>
#include <vector>

#include "sim/run/client.h"
#include "sim/run/requests.h"

namespace varve::sim {

// Narrow links, and clients that keep sending whatever becomes of their earlier requests.
class Flood {
 public:
  // Does nothing unless the plan has an overload, which then lasts for the plan's duration.
  Flood(Stage& stage, Requests requests);

  bool finished() const { return scope_.empty(); }

 private:
  using Draw = Call (Flood::*)(Client&);

  Task<> NarrowLinks(Overload overload);
  Task<> StarveReader(Client& client);
  Task<> Pour(Client& client, Draw draw, Duration mean_gap);
  Task<> KeepOneInFlight(Client& client);
  Call AnyWrite(Client& client);
  Call AnyRead(Client& client);

  Stage& stage_;
  Random random_ = stage_.world().Stream("flood");
  Requests requests_;
  std::vector<Write*> with_tokens_;
  std::deque<Client> clients_;
  TaskScope scope_;
};

}  // namespace varve::sim
