#pragma once

#include <list>
#include <memory>

#include "base/async.h"
#include "cluster/context/context.h"

namespace varve {

// The leader's end of the followers' side links. Each question names an epoch. The answer is the
// newest confirmed slot, once there is proof that this node still led after the question came
// (F11). See SideLink.
class SideAnswers {
 public:
  explicit SideAnswers(NodeContext& node);
  ~SideAnswers();

 private:
  struct Asker {
    std::unique_ptr<Link> link;
    // A follower asks one question at a time, and a link that is idle for long is closed.
    Instant asked_at;
    bool waiting = false;
    TaskScope tasks;
  };

  void Accept(std::unique_ptr<Link> link);
  Task<> Answer(Asker& asker) const;

  NodeContext& node_;
  std::list<Asker> askers_;
};

}  // namespace varve
