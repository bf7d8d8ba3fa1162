// How a node finds out which other nodes it can reach (F5).
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/transport.h"
#include "cluster/messages/complaints.h"
#include "cluster/messages/member.h"

namespace varve {

// Answers each peer that dials PeerService::kGreeting, and dials them in turn when asked.
class Scout {
 public:
  struct Handlers {
    // The nodes that a survey dials.
    std::function<std::vector<Member>()> peers;
    // Another node's survey has dialled this one. A node that has yet to hear from a leader has no
    // other way to learn whom to dial.
    std::function<void(Member)> on_caller;
  };

  Scout(Transport& transport, const Member& self, Handlers handlers);
  ~Scout();

  // Dials each peer anew, as it would a new leader, and soon gives what is known. A dial that
  // takes longer counts in the next call.
  Task<Reach> Survey();
  // Has another node make a survey. Empty if it does not answer soon.
  Task<Reach> AskForSurvey(Member peer);

 private:
  struct Finding {
    bool dialling = false;
    bool reached = false;
    Instant at = kLongAgo;
  };

  Task<> Answer(std::unique_ptr<Link> link);
  Task<Done> Dial(Member peer);

  Transport& transport_;
  const Member& self_;
  Handlers handlers_;
  std::map<std::string, Finding> findings_;
  TaskScope tasks_;
};

}  // namespace varve
