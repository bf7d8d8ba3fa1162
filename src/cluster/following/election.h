#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "cluster/following/ballot.h"
#include "log/tail.h"

namespace varve {

// Decides when a node stands for election. Any claim deposes the leader, so it must not come too
// soon. But only availability depends on that: Campaign is safe whenever it runs.
//
// The log waits for one holder: its leader, a named successor, or a candidate. A node claims the
// next number once it has a second opinion that the holder has failed (F12):
//
// - Its peers', after a quarter of a lease with no sign of life, or as soon as its link is lost.
// - The store's, after a whole lease. The store may have stalled for all, so the node first knocks,
//   and claims only if the log still stands still after the store has answered. If the store is
//   flaky, a lucky knock shows little, so a node that has peers to ask counts that lease from the
//   last of its own attempts that failed, for up to 5 s.
class Election {
 public:
  struct Circumstances {
    Duration lease_setting{};
    // How long this node's requests to the store take, and how many of them make a create.
    Duration request{};
    int requests_in_a_create = 1;
    // What latches add between a rival's claim and its start.
    int requests_in_a_runoff = 0;
    // Spreads the candidates out, so that few race for one number.
    Duration stagger{};
    // The same for asking peers. Unset if this node should not ask.
    std::optional<Duration> ask_stagger;
    // It has lately been kept from running, so a silence of the leader says little.
    bool held_up = false;
    // When the store last failed one of its attempts, unless it was plainly down.
    Instant store_failed_at = kLongAgo;
    // It handed over, or may not lead, so any other node should come first.
    bool comes_last = false;
    // This process led the newest epoch itself, and has given up.
    bool held_last = false;
    // The last record names deputies.
    bool faces_panel = false;
  };

  // A node watches until a deadline passes. It then asks or knocks, and watches again, or claims.
  enum class State : uint8_t { kWatching, kAsking, kKnocking, kClaiming };
  struct Step {
    State state = State::kWatching;
    // When the state begins, or for kWatching when it ends, unless there is news before.
    Instant deadline = Instant::max();
    std::string_view reason;  // For the node's log.
  };
  enum class Contact : uint8_t { kNone, kLinked, kLost };

  explicit Election(std::string name) : name_(std::move(name)) {}

  // Call often, with the state of the link to the leader.
  void Watch(const Tail& tail, Duration lease_setting, Contact contact, Instant replied_at,
             Instant now);
  // Whether this node would object to the leader's being replaced.
  bool Hears(const Tail& tail, const Circumstances& given, Instant now) const;

  Ballot& OnAsked(Ballot ballot) { return ballot_.emplace(std::move(ballot)); }
  Instant answers_due() const { return ballot_ ? ballot_->answers_due() : kLongAgo; }
  // The last ballot found that the leader has stepped down, so the log may name its successor.
  bool Resigned(const Tail& tail) const {
    return ballot_ && ballot_->number() == tail.last_claim && ballot_->holder_resigned();
  }
  // A rival has asked this node, which leaves it time to claim, unless it is asking too and comes
  // first by name.
  void OnAskedBy(const std::string& rival, const Circumstances& given, Instant now);
  bool awaits_rival(Instant now) const { return now < awaits_rival_until_; }
  void OnKnocked(Instant began, Instant now);
  void OnClaimed(const Tail& tail);
  // The store keeps failing this node's campaign. So it is not time that rivals' have lacked.
  void OnRefused() { cut_short_.clear(); }
  // This node's claim of `number` was replaced. If the rival has not started that epoch after twice
  // as long as this campaign took, it has probably lost too, and this node claims the next. The
  // last claim of each round wins or drops out, so that soon ends.
  void OnOverwritten(int64_t number, Instant began, Instant now);

  // What to do, now that a look which began at `looked_at` has found that the log ends at `tail`.
  Step Next(const Tail& tail, const Circumstances& given, Instant looked_at, Instant now) const;
  // From when a look leads out of kWatching.
  Instant Due(const Tail& tail, const Circumstances& given) const;
  // The peers' opinion needs no look: when to ask for it, and when their answers allow a claim.
  Step Asking(const Tail& tail, const Circumstances& given) const;
  Step ClaimingByBallot(const Tail& tail, const Circumstances& given) const;

 private:
  struct Knock {
    // How much longer it took than the store's reads would explain.
    Duration Delay(const Circumstances& given) const;

    Instant at = kLongAgo;  // When it was answered.
    Duration took{};
  };

  // How long the holder may show no sign of life, if it is allowed `lease`.
  Duration Patience(const Tail& tail, const Circumstances& given, Duration lease) const;
  Duration PatienceInADuel(const Tail& tail, const Circumstances& given) const;
  Instant LastSign(const Tail& tail) const;

  // The last ballot found the leader gone.
  bool Died(const Tail& tail) const;
  // The same of the successor that the leader has named.
  bool SuccessorDied(const Tail& tail) const;
  Duration ShortPatience(const Tail& tail, const Circumstances& given) const;
  Duration SilenceToAsk(const Tail& tail, const Circumstances& given) const;

  bool WasOverwritten(const Tail& tail) const;
  bool NeedsKnock(const Tail& tail, const Circumstances& given) const;
  Instant KnockTime(const Tail& tail, const Circumstances& given) const;
  // When a create of the leader's that was held up with the knock has had time to land.
  Instant KnockSettled(const Tail& tail, const Circumstances& given) const;
  Instant ClaimTime(const Tail& tail, const Circumstances& given) const;
  // What the store's opinion calls for next: a knock, or a claim.
  Step ByStore(const Tail& tail, const Circumstances& given) const;

  std::string name_;

  // What Watch has seen.
  Instant watched_at_;
  int64_t watched_number_ = 0;
  int64_t first_claim_seen_ = 0;  // Since a leader last wrote, if it is above that number.
  bool linked_ = false;
  Instant link_lost_at_ = kLongAgo;
  Instant replied_at_ = kLongAgo;
  Duration silence_{};
  Duration longest_silence_{};  // Of those that the leader has lately come back from.
  // When a leader was last seen to be replaced for its silence.
  Instant outwaited_at_ = kLongAgo;

  std::optional<Ballot> ballot_;
  Instant awaits_rival_until_ = kLongAgo;
  Knock knock_;
  Knock knock_before_;
  // The newest numbers that this node has tried to take from a rival.
  std::set<int64_t> cut_short_;
  int64_t overwritten_number_ = 0;
  Instant claim_again_at_;
};

}  // namespace varve
