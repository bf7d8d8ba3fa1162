// How a node finds out which other nodes it can reach (F5), and where they stand (F12).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/transport.h"
#include "cluster/messages/complaints.h"
#include "cluster/messages/greeting.h"

namespace varve {

// Answers each peer that dials PeerService::kGreeting, and dials them in turn when asked.
class Scout {
 public:
  struct Handlers {
    // The nodes that a survey dials.
    std::function<std::vector<Member>()> peers;
    // Another node has dialled this one.
    std::function<Stance(const Greeting&)> on_greeting;
  };

  Scout(Transport& transport, const Member& self, Handlers handlers);
  ~Scout();

  // Dials one peer. Unset if the link closes, or stays silent for 2 s.
  Task<std::optional<Stance>> Greet(Member peer, bool stands = false);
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
