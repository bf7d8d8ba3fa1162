#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/executor.h"
#include "cluster/messages/greeting.h"

namespace varve {

// Counts the answers to one node's question, "has the holder of the newest epoch number failed?".
// It is carried if most nodes agree, and nobody answers that it holds that number.
class Ballot {
 public:
  struct Question {
    int64_t number = 0;
    // Who leads that epoch, or has been named to follow it. A claim does not say whose it is.
    std::string holder;
    // The holder was named, and may not know it yet.
    bool named = false;
    // How many nodes are asked. With the one that asks, they are all that have lately been members.
    size_t asked = 0;
    // Those of them that have left since. One that also refuses the link has no vote.
    std::set<std::string> left;
  };

  Ballot(Question question, Instant now) : question_(std::move(question)), began_(now) {}

  // `stance` is unset if the node's address refused or closed the link.
  void OnAnswer(const std::string& name, const std::optional<Stance>& stance, Instant now);

  int64_t number() const { return question_.number; }
  Instant began() const { return began_; }
  // By then the nodes that are near and well have answered.
  Instant answers_due() const;
  // Whether answers still count.
  bool is_open(Instant now) const;
  // The leader's process has ended, or no longer leads.
  bool holder_gone() const { return holder_gone_; }
  // It has answered that it no longer does.
  bool holder_resigned() const { return holder_resigned_; }
  // Others besides the holder were asked, and none of them has agreed.
  bool stands_alone() const { return question_.asked > 1 && agreed_ == 1; }
  // From when it counts as carried, or else Instant::max(). A refusal may come from a firewall, so
  // it counts as agreeing only if the caller has other reasons to think so.
  Instant CarriedAt(bool with_refusals) const;

 private:
  Question question_;
  Instant began_;
  size_t agreed_ = 1;
  size_t refused_ = 0;
  size_t voters_ = question_.asked + 1;
  size_t answers_ = 0;
  bool vetoed_ = false;
  bool holder_gone_ = false;
  bool holder_resigned_ = false;
  // When there first was a majority, without refusals and with them.
  std::optional<Instant> most_agreed_at_;
  std::optional<Instant> most_gone_or_agreed_at_;
};

}  // namespace varve
