#include "cluster/following/candidate.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/epochs.h"
#include "store/create.h"

namespace varve {
namespace {

constexpr Duration kLongestStagger = 50ms;

}  // namespace

Candidate::Candidate(NodeContext& node)
    : node_(node),
      storage_(node.shared.environment.storage),
      tailer_(node.replica.tailer()),
      election_(node.shared.self.name),
      salvage_(node),
      stagger_(Jitter(std::min(node.replica.view().state->settings.lease / 16, kLongestStagger))) {}

bool Candidate::elected() const {
  // The start may have confirmed a record that had not been applied when the campaign began.
  const View& view = node_.replica.view();
  return won_ == view.leadership->epoch && HasTimeLeft(view.applied);
}

bool Candidate::Stands() const {
  if (node_.retiring) return false;
  return node_.shared.self.may_lead || tailer_.last_batch() > node_.replica.applied_slot();
}

Election::Circumstances Candidate::Circumstances(Duration request) const {
  const View& view = node_.replica.view();
  const Member& self = node_.shared.self;
  const std::optional<Successor>& handover = tailer_.tail().handover;
  const bool led = view.leadership->name == self.name;
  const bool named_another = led && handover && !handover->name.empty();
  return {.lease_setting = view.state->settings.lease,
          .request = request,
          .requests_in_a_create = StorePace::RequestsInACreate(*storage_.store),
          .stagger = stagger_,
          .comes_last = !self.may_lead || named_another,
          .won_last = led && view.leadership->epoch.number == tailer_.tail().last_claim,
          .answered_at = view.freshness.vouched_at};
}

Instant Candidate::Due(Duration request) const {
  if (vacancy_ || (campaign_ && !node_.retiring)) return kLongAgo;
  return Stands() ? election_.Due(tailer_.tail(), Circumstances(request)) : Instant::max();
}

Task<Status> Candidate::Act(Instant looked_at, Duration request) {
  if (Now() < Due(request)) co_return kOk;
  if (!campaign_ && !vacancy_) {
    const Instant now = Now();
    const auto step = election_.Next(tailer_.tail(), Circumstances(request), looked_at, now);
    if (step == Election::Step::kKnock) {
      CO_RETURN_IF_ERROR(co_await Knock(*storage_.store, storage_.cluster));
      election_.OnKnocked(now, Now());
    }
    if (step != Election::Step::kClaim) co_return kOk;
    if (!HasTimeLeft(node_.replica.view().applied)) {
      co_return Error{ErrorCode::kCorrupt, "the log's clock is too far ahead to go on from"};
    }
    campaign_began_ = now;
    const Member leader = node_.shared.self.may_lead ? node_.shared.self : Member{};
    campaign_.emplace(*storage_.store, storage_.cluster, node_.roots, tailer_, leader.name,
                      leader.peer_address);
  }
  Status done = kOk;
  if (campaign_) done = co_await GoOn(*campaign_);
  if (campaign_ && campaign_->lost()) campaign_.reset();
  if (vacancy_) done = co_await LeaveVacant(*vacancy_);
  if (done.Is(ErrorCode::kFull)) {
    REACHED("election.made_room");
    co_await salvage_.MakeRoom();
  }
  co_return done;
}

Task<Status> Candidate::GoOn(Campaign& campaign) {
  const Slot last_batch = tailer_.last_batch();
  CO_ASSIGN_OR_RETURN(const Campaign::Outcome outcome, co_await campaign.Run());
  if (outcome == Campaign::Outcome::kWon && node_.shared.self.may_lead) {
    node_.election_pace = campaign.pace();
    won_ = node_.replica.view().leadership->epoch;
  } else if (outcome == Campaign::Outcome::kWon) {
    REACHED("election.left_vacant");
    vacancy_ = tailer_.next();
  } else if (outcome == Campaign::Outcome::kOverwritten) {
    REACHED("election.claim_overwritten");
    election_.OnOverwritten(campaign.number(), campaign_began_, Now());
  }
  if (outcome != Campaign::Outcome::kReadOn) campaign_.reset();
  if (outcome == Campaign::Outcome::kWon) co_return co_await salvage_.OnWon(last_batch);
  co_return kOk;
}

Task<Status> Candidate::LeaveVacant(LogPosition position) {
  if (tailer_.next() == position) {
    CO_RETURN_IF_ERROR(co_await CreateExactly(*storage_.store, RecordName(position),
                                              SealRecord(storage_.cluster, VacancyRecord(position)),
                                              Lane::kLog, 0s));
  }
  vacancy_.reset();
  co_return kOk;
}

}  // namespace varve
