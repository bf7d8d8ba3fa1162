// How a node that the leader does not answer finds out which other nodes it can reach (F5).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/transport.h"
#include "cluster/messages/complaints.h"
#include "cluster/messages/member.h"

namespace varve {

// Greets each peer that dials PeerService::kGreeting, and dials them in turn when asked.
class Scout {
 public:
  explicit Scout(Transport& transport);
  ~Scout();

  // Dials each of `peers` anew, as it would a new leader, and soon gives what is known. A dial that
  // takes longer counts in the next call.
  Task<Reach> Survey(std::vector<Member> peers);

 private:
  struct Finding {
    bool dialling = false;
    bool reached = false;
    Instant at = kLongAgo;
  };

  Task<Done> Dial(Member peer);

  Transport& transport_;
  std::map<std::string, Finding> findings_;
  TaskScope tasks_;
};

}  // namespace varve
