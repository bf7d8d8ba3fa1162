#pragma once

#include <string>

#include "log/tail.h"

namespace varve {

// Decides when a node stands for election. Any claim deposes the leader, so it must not come too
// soon. But only availability depends on that: Campaign is safe whenever it runs.
//
// A log may stand still because the store does. So a node that was not handed the lead first
// knocks, and claims only if the log is still at a standstill after the store has answered.
class Election {
 public:
  struct Circumstances {
    Duration lease_setting{};
    // How long this node's requests to the store take, and how many of them make a create.
    Duration request{};
    int requests_in_a_create = 1;
    // Spreads the candidates out, so that few race for one number.
    Duration stagger{};
    // It handed over, or may not lead, so any other node should come first.
    bool comes_last = false;
    // It won the last number that was claimed, so no rival needs more time.
    bool won_last = false;
    // When it sent the last probe that the leader answered.
    Instant answered_at = Instant::max();
  };

  enum class Step : uint8_t { kWait, kKnock, kClaim };

  explicit Election(std::string name) : name_(std::move(name)) {}

  void OnKnocked(Instant began, Instant now);
  // This node's claim of `number` was replaced. If the rival has not started that epoch after twice
  // as long as this campaign took, it has probably lost too, and this node claims the next. The
  // last claim of each round wins or drops out, so that soon ends.
  void OnOverwritten(int64_t number, Instant began, Instant now);

  // What to do, now that a look which began at `looked_at` has found that the log ends at `tail`.
  Step Next(const Tail& tail, const Circumstances& given, Instant looked_at, Instant now) const;
  // From when a look leads to a step.
  Instant Due(const Tail& tail, const Circumstances& given) const;

 private:
  bool WasOverwritten(const Tail& tail) const;
  bool NeedsKnock(const Tail& tail) const;
  Instant KnockTime(const Tail& tail, const Circumstances& given) const;
  // When a create of the leader's that was held up with the knock has had time to land.
  Instant KnockSettled(const Tail& tail, const Circumstances& given) const;
  Instant ClaimTime(const Tail& tail, const Circumstances& given) const;

  std::string name_;
  Instant knocked_at_ = kLongAgo;
  Duration knock_time_{};
  int64_t overwritten_number_ = 0;
  Instant claim_again_at_;
};

}  // namespace varve
