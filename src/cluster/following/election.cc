#include "cluster/following/election.h"

#include <algorithm>

#include "base/hooks.h"
#include "cluster/messages/complaints.h"
#include "log/store_pace.h"

namespace varve {
namespace {

// A node waits twice as long for each rival that it has cut short, up to this often.
constexpr size_t kMostDoublings = 5;
// Many nodes would each take a turn at that. So all wait at least a second, doubled for each claim
// that they have seen in a row beyond the first few.
constexpr int64_t kFewClaims = 2;
constexpr int64_t kMostSharedDoublings = 3;
// A leader is allowed the time of so many creates, and so is a campaign, besides its runoff.
constexpr int kCreatesAllowed = 4;
// A silence that ended well is forgotten in this many times its length.
constexpr int kSilenceMemory = 50;
// A leader may have been silent over some huge command, which its successor is then sent. So a
// silence that begins this soon afterwards is allowed a whole lease.
constexpr Duration kTimeForResends = 1s;
constexpr Duration kLongestWaitAfterOverwrite = 1s;
// Bad luck alone does not keep a holder from writing for this long.
constexpr Duration kPatienceWithFlakyStore = 5s;

// For how long after a sign of life a node says that it hears the leader.
Duration HeardFor(Duration patience) { return patience / 2; }

// For a rival that has asked its peers to count their answers, and claim.
Duration TimeToClaim(const Election::Circumstances& given) {
  return 200ms + kRequestsToTakeOver * given.request;
}

// For a rival that has claimed to write its start.
Duration TimeToStart(const Election::Circumstances& given) {
  return (kRequestsToTakeOver + given.requests_in_a_runoff) * given.request;
}

// Nobody leads or stands, so a claim deposes nobody.
bool IsVacant(const Tail& tail, const Election::Circumstances& given) {
  return given.held_last || (tail.campaigns() == 0 && (tail.handover || tail.last_writer == 0));
}

// The last records were overdue, and nothing has been heard of their writer since. A leader that
// was only held up writes again at once, so they earn it no new wait.
bool EndsInStraggler(const Tail& tail, const Election::Circumstances& given, Instant replied_at) {
  return tail.has_leader() && !given.held_last && tail.gap.length > given.lease_setting / 2 &&
         replied_at < tail.moved_at;
}

}  // namespace

void Election::Watch(const Tail& tail, Duration lease_setting, Contact contact, Instant replied_at,
                     Instant now) {
  const Duration passed = Elapsed(std::exchange(watched_at_, now), now);
  if (first_claim_seen_ <= tail.last_writer) first_claim_seen_ = tail.last_claim;
  const bool same_leader =
      std::exchange(watched_number_, tail.last_claim) == tail.last_claim && tail.has_leader();
  linked_ = contact == Contact::kLinked;
  if (contact != Contact::kLost || !tail.has_leader()) {
    link_lost_at_ = kLongAgo;
  } else if (link_lost_at_ == kLongAgo) {
    link_lost_at_ = now;
  }
  replied_at_ = replied_at;

  const Duration before = std::exchange(silence_, same_leader ? Elapsed(LastSign(tail), now) : 0s);
  if (!same_leader && before > kLeastSilence / 2) outwaited_at_ = now;
  const Duration ended =
      same_leader && silence_ < before ? std::min(before, lease_setting / 2) : 0s;
  longest_silence_ = std::max(longest_silence_ - passed / kSilenceMemory, ended);
}

bool Election::Hears(const Tail& tail, const Circumstances& given, Instant now) const {
  return linked_ && now < LastSign(tail) + HeardFor(ShortPatience(tail, given));
}

void Election::OnAskedBy(const std::string& rival, const Circumstances& given, Instant now) {
  if (ballot_ && ballot_->is_open(now) && name_ < rival && !given.comes_last) return;
  awaits_rival_until_ = now + TimeToClaim(given);
}

void Election::OnKnocked(Instant began, Instant now) {
  knock_before_ = std::exchange(knock_, {now, Elapsed(began, now)});
}

void Election::OnClaimed(const Tail& tail) {
  if (first_claim_seen_ <= tail.last_writer) first_claim_seen_ = tail.last_claim + 1;
  if (tail.campaigns() > 0 && !WasOverwritten(tail)) cut_short_.insert(tail.last_claim);
  if (cut_short_.size() > kMostDoublings) cut_short_.erase(cut_short_.begin());
}

void Election::OnOverwritten(int64_t number, Instant began, Instant now) {
  overwritten_number_ = number;
  claim_again_at_ = now + std::min(2 * Elapsed(began, now), kLongestWaitAfterOverwrite);
}

Election::Step Election::Next(const Tail& tail, const Circumstances& given, Instant looked_at,
                              Instant now) const {
  if (const Step carried = ClaimingByBallot(tail, given); now >= carried.deadline) return carried;
  if (const Step alone = ByStore(tail, given); now >= alone.deadline) {
    if (alone.state == State::kKnocking || looked_at >= KnockSettled(tail, given)) return alone;
  }
  if (const Step asking = Asking(tail, given); now >= asking.deadline) return asking;
  return {State::kWatching, Due(tail, given), "nothing is due"};
}

Instant Election::Due(const Tail& tail, const Circumstances& given) const {
  return std::min({Asking(tail, given).deadline, ClaimingByBallot(tail, given).deadline,
                   ByStore(tail, given).deadline});
}

Duration Election::Patience(const Tail& tail, const Circumstances& given, Duration lease) const {
  if (given.held_last) return 0s;
  if (tail.has_leader())
    return LongestStandstill(lease, given.requests_in_a_create * given.request);
  const Successor successor = tail.handover.value_or(Successor{});
  if (tail.campaigns() == 0 && successor.name.empty()) return 0s;
  const auto doublings = std::ranges::count_if(cut_short_, [&](int64_t number) {
    return number > tail.last_writer && number < tail.last_claim;
  });
  const Duration needed =
      tail.campaigns() > 0 ? TimeToStart(given) : kRequestsToTakeOver * given.request;
  const Duration asked_for = SuccessorDied(tail) ? 0s : successor.time_needed;
  return std::max({lease, needed, asked_for}) * (1 << doublings);
}

// Only a runoff makes a campaign long. Claims also pile up while a panel cannot be dismissed.
Duration Election::PatienceInADuel(const Tail& tail, const Circumstances& given) const {
  if (given.requests_in_a_runoff == 0 || given.faces_panel || first_claim_seen_ <= tail.last_writer)
    return 0s;
  const int64_t doublings = tail.last_claim - first_claim_seen_ + 1 - kFewClaims;
  return doublings > 0 ? 1s * (1 << std::min(doublings, kMostSharedDoublings)) : 0s;
}

Instant Election::LastSign(const Tail& tail) const {
  if (tail.has_leader()) return std::max(tail.confirmed_at, replied_at_);
  // A candidate waits for the last leader's lease, and shows no sign of life meanwhile.
  return std::max(tail.moved_at, tail.lease.over_at());
}

bool Election::Died(const Tail& tail) const {
  return tail.has_leader() && !linked_ && ballot_ && ballot_->number() == tail.last_claim &&
         ballot_->holder_gone();
}

bool Election::SuccessorDied(const Tail& tail) const {
  return tail.campaigns() == 0 && tail.handover && ballot_ && ballot_->began() > tail.moved_at &&
         ballot_->holder_gone();
}

Duration Election::ShortPatience(const Tail& tail, const Circumstances& given) const {
  Duration lease = std::max(given.lease_setting / 4, kLeastSilence);
  // A long lease is for a leader that may come back.
  if (Died(tail)) lease = std::max(Heartbeat(given.lease_setting), kLeastSilence);
  if (tail.has_leader()) {
    const bool resent = LastSign(tail) < outwaited_at_ + kTimeForResends;
    lease = std::max({lease, 2 * longest_silence_,
                      resent || (given.held_up && !Died(tail)) ? given.lease_setting : 0s});
  }
  return Patience(tail, given, lease);
}

// A leader that is well answers a ballot, however slow the store is. So beyond a lease, a node
// waits only until its peers would no longer say that they hear the leader.
Duration Election::SilenceToAsk(const Tail& tail, const Circumstances& given) const {
  const Duration patience = ShortPatience(tail, given);
  if (tail.campaigns() == 0 && tail.handover) {
    // A successor may have asked for long, and died since.
    const Duration usual = kRequestsToTakeOver * given.request;
    return std::min(patience, std::max({given.lease_setting, kLeastSilence, usual}));
  }
  if (!tail.has_leader()) return patience;
  const Duration unheard_by_all = HeardFor(patience * 9 / 8);  // With a margin.
  return std::clamp(std::max(given.lease_setting, kLeastSilence), unheard_by_all, patience);
}

Election::Step Election::Asking(const Tail& tail, const Circumstances& given) const {
  const Duration patience = SilenceToAsk(tail, given);
  if (!given.ask_stagger || patience == 0s) return {};
  const Instant sign = LastSign(tail);
  const Instant asked_at = ballot_ ? ballot_->began() : kLongAgo;
  // Each time that the silence has doubled.
  Instant due = sign + patience;
  if (asked_at >= due) due = asked_at + Elapsed(sign, asked_at);
  const bool lost_link = link_lost_at_ > asked_at && link_lost_at_ < due;
  if (lost_link) due = link_lost_at_;
  const Duration deference = given.comes_last ? TimeToClaim(given) : 0s;
  due = std::max({due, tail.lease.over_at(), awaits_rival_until_}) + deference + *given.ask_stagger;
  return {State::kAsking, due,
          lost_link ? "the link to the leader is lost" : "its holder shows no sign of life"};
}

Election::Step Election::ClaimingByBallot(const Tail& tail, const Circumstances& given) const {
  if (!ballot_ || ballot_->number() != tail.last_claim) return {};
  const Duration patience = ShortPatience(tail, given);
  const Duration silence = Elapsed(LastSign(tail), ballot_->began());
  const Duration least = tail.has_leader() ? SilenceToAsk(tail, given) : patience;
  if (silence < least && !Died(tail)) return {};
  // The refusals show only that this node has lost its links, if all others seem to be dead too, or
  // the leader has written since they began.
  const bool cut_off = ballot_->stands_alone() ||
                       (link_lost_at_ != kLongAgo && tail.moved_at > link_lost_at_ + patience);
  // There is no good leader to spare, or it has clearly missed a heartbeat.
  const bool with_refusals =
      !tail.has_leader() || (!cut_off && silence >= 2 * patience &&
                             Elapsed(tail.moved_at, ballot_->began()) >= patience * 3 / 2);
  return {State::kClaiming,
          std::max({ballot_->CarriedAt(with_refusals), tail.lease.over_at(), awaits_rival_until_}),
          "most nodes agree that its holder has failed"};
}

bool Election::WasOverwritten(const Tail& tail) const {
  return tail.last_claim == overwritten_number_ && tail.last_start < overwritten_number_;
}

Election::Step Election::ByStore(const Tail& tail, const Circumstances& given) const {
  if (NeedsKnock(tail, given)) {
    return {State::kKnocking, KnockTime(tail, given), "the log stands still"};
  }
  return {
      State::kClaiming, std::max(ClaimTime(tail, given), KnockSettled(tail, given)),
      IsVacant(tail, given) ? "nobody holds it" : "the log stands still, though the store answers"};
}

Duration Election::Knock::Delay(const Circumstances& given) const {
  return std::max<Duration>(took - given.requests_in_a_create * given.request, 0s);
}

// The store may write far more slowly than it reads. A node then keeps knocking until the holder
// has had time for its writes, or a knock is quick.
bool Election::NeedsKnock(const Tail& tail, const Circumstances& given) const {
  if (IsVacant(tail, given)) return false;
  if (knock_.at <= tail.moved_at && !WasOverwritten(tail)) return true;
  const int writes = kCreatesAllowed + (tail.has_leader() ? 0 : given.requests_in_a_runoff);
  return tail.moved_at + writes * knock_.Delay(given) > std::max(knock_.at, ClaimTime(tail, given));
}

// Early, so that on a slow store the knock and the look after it delay the claim little.
Instant Election::KnockTime(const Tail& tail, const Circumstances& given) const {
  const Instant claim_time = ClaimTime(tail, given);
  // It also waits for the end of the look that is under way.
  const Duration early = Elapsed(tail.moved_at, claim_time) / 4 + 2 * given.request;
  return claim_time - std::min(kRequestsToTakeOver * given.request, early);
}

Instant Election::KnockSettled(const Tail& tail, const Circumstances& given) const {
  if (IsVacant(tail, given)) return kLongAgo;
  const auto settled = [&](const Knock& knock) {
    return knock.at + std::min(knock.Delay(given), given.lease_setting / 4);
  };
  return std::max(settled(knock_before_), settled(knock_));
}

Instant Election::ClaimTime(const Tail& tail, const Circumstances& given) const {
  if (tail.campaigns() == 0 && tail.handover && tail.handover->name == name_) return tail.moved_at;
  if (WasOverwritten(tail)) {
    // The rival may have won the number, and has a round to win yet, or two if this node entered
    // one.
    const int requests = PLANTED_BUG("runoff_not_awaited") ? 0 : 3 * given.requests_in_a_runoff;
    return claim_again_at_ + requests * given.request + given.stagger;
  }
  const Duration deference = given.comes_last ? given.lease_setting / 8 + 12 * given.request : 0s;
  const Duration patience = Patience(tail, given, given.lease_setting);
  Instant due = tail.moved_at + std::max(patience, PatienceInADuel(tail, given));
  Instant lease_over_at = tail.lease.over_at();
  if (tail.campaigns() > 0) {
    // The rival waits for the lease too, and then writes its start.
    lease_over_at += TimeToStart(given) + kLeastSilence;
  } else if (EndsInStraggler(tail, given, replied_at_)) {
    const Duration create = given.requests_in_a_create * given.request;
    due =
        std::max(tail.gap.began + patience,
                 tail.moved_at + LongestStandstill(Heartbeat(given.lease_setting) * 5 / 4, create));
  }
  if (given.ask_stagger && patience > 0s) {
    const Instant luck_over_at = std::min(given.store_failed_at + given.lease_setting,
                                          tail.moved_at + kPatienceWithFlakyStore);
    due = std::max(due, luck_over_at);
  }
  return std::max(due, lease_over_at) + deference + given.stagger;
}

}  // namespace varve
