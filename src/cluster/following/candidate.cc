#include "cluster/following/candidate.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "log/epochs.h"

namespace varve {
namespace {

using State = Election::State;

Counter ballots("ballots", "Times this node has asked its peers whether to take over");

constexpr Duration kLongestStagger = 50ms;
// Bad luck alone does not fail one campaign this often.
constexpr int kFailuresOfARefusal = 8;
constexpr Duration kGreetingPatience = 250ms;
// The first node to ask holds the others back. Each that asks before then costs a dial to all.
constexpr Duration kAskStaggerPerNode = 8ms;

}  // namespace

Candidate::Candidate(NodeContext& node, std::function<void()> wake)
    : node_(node),
      storage_(node.shared.environment.storage),
      tailer_(node.replica.tailer()),
      election_(node.shared.self.name),
      salvage_(node),
      wake_(std::move(wake)),
      place_(1.0 * Jitter(kLongestStagger) / kLongestStagger) {}

void Candidate::Watch(bool linked, Instant replied_at) {
  using enum Election::Contact;
  Election::Contact contact = kLinked;
  if (!linked) contact = HasMetLastLeader() ? kLost : kNone;
  election_.Watch(tailer_.tail(), node_.replica.view().state->settings.lease, contact, replied_at,
                  Now());
  members_ = std::ssize(node_.shared.members());
  const uint64_t setbacks = storage_.store->setbacks();
  if (std::exchange(setbacks_, setbacks) != setbacks) store_failed_at_ = Now();
  if (storage_.store->outage()) store_failed_at_ = kLongAgo;
}

Stance Candidate::OnGreeting(const Greeting& greeting, Duration request) {
  const Election::Circumstances given = Circumstances(request);
  Stance stance{.holds = campaign_ && !node_.retiring ? campaign_->number()
                                                      : won_.value_or(Epoch{}).number};
  if (election_.Hears(tailer_.tail(), given, Now())) {
    stance.hears = node_.replica.view().leadership->epoch.number;
  } else if (greeting.stands) {
    election_.OnAskedBy(greeting.caller.name, given, Now());
    wake_();
  }
  return stance;
}

bool Candidate::elected() const {
  // The start may have confirmed a record that had not been applied when the campaign began.
  const View& view = node_.replica.view();
  return won_ == view.leadership->epoch && HasTimeLeft(view.applied);
}

bool Candidate::HasMetLastLeader() const {
  const HeardClock& heard = node_.replica.view().heard;
  return heard.time && heard.epoch.number >= tailer_.tail().last_writer;
}

bool Candidate::Stands() const {
  if (node_.retiring) return false;
  return node_.shared.self.may_lead || tailer_.last_batch() > node_.replica.applied_slot();
}

Election::Circumstances Candidate::Circumstances(Duration request) const {
  const View& view = node_.replica.view();
  const Member& self = node_.shared.self;
  const Tail& tail = tailer_.tail();
  const bool led = view.leadership->name == self.name;
  const bool comes_last = !self.may_lead || (led && tail.handover && !tail.handover->name.empty());
  // Only the last leader can have told it who the members are.
  const bool knows_members = members_ > 1 && HasMetLastLeader();
  const bool asks = knows_members && !node_.starvation.starved();
  const auto stagger = [this](Duration most) {
    return std::chrono::round<Duration>(place_ * most);
  };
  const Duration lease = view.state->settings.lease;
  return {
      .lease_setting = lease,
      .request = request,
      .requests_in_a_create = StorePace::RequestsInACreate(*storage_.store),
      .requests_in_a_runoff = NeedsLatches(*storage_.store) ? Runoff::kRequests : 0,
      .stagger = stagger(std::min(lease / 16, kLongestStagger)),
      .ask_stagger = asks ? std::optional(stagger(members_ * kAskStaggerPerNode)) : std::nullopt,
      .held_up = node_.starvation.held_up(),
      .store_failed_at = store_failed_at_,
      .comes_last = comes_last,
      .held_last = tail.last_claim > 0 && node_.last_led == tail.last_claim &&
                   (tail.campaigns() > 0 || !tail.handover),
      .faces_panel = tailer_.last_panel().has_value()};
}

Instant Candidate::Due(Duration request) const {
  if (vacancy_ || (campaign_ && !node_.retiring)) return kLongAgo;
  return Stands() ? election_.Due(tailer_.tail(), Circumstances(request)) : Instant::max();
}

Task<Status> Candidate::Act(Instant looked_at, Duration request) {
  if (Now() < Due(request)) co_return kOk;
  if (!campaign_ && !vacancy_) {
    CO_ASSIGN_OR_RETURN(const bool seconded, co_await SeekSecondOpinion(looked_at, request));
    if (!seconded) co_return kOk;
    const Instant now = Now();
    if (!HasTimeLeft(node_.replica.view().applied)) {
      co_return Error{ErrorCode::kCorrupt, "the log's clock is too far ahead to go on from"};
    }
    if (co_await LeaderOnlyLacksRoom(request)) {
      co_await salvage_.MakeRoom();
      co_return Error{ErrorCode::kFull, "the store has no room for the leader's records"};
    }
    if (!co_await DismissBeforeClaim()) co_return kOk;
    election_.OnClaimed(tailer_.tail());
    campaign_began_ = now;
    campaign_failures_ = 0;
    const Member leader = node_.shared.self.may_lead ? node_.shared.self : Member{};
    campaign_.emplace(*storage_.store, storage_.cluster, node_.roots, tailer_, leader.name,
                      leader.peer_address,
                      std::bind_front(&Dismissal::BehindClosedGate, &dismissal_),
                      std::bind_front(&Dismissal::Recover, &dismissal_));
    campaign_->NoteDismissed(dismissal_.dismissed());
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

Task<Result<bool>> Candidate::SeekSecondOpinion(Instant looked_at, Duration request) {
  const Instant now = Now();
  const State state = Enter(election_.Next(tailer_.tail(), Circumstances(request), looked_at, now));
  if (state == State::kClaiming) co_return true;
  if (state == State::kAsking) AskPeers();
  TaskScope scope;
  const Future<Status> knocked =
      state == State::kKnocking ? Start(scope, Knock()) : Future<Status>::Ready(kOk);
  if (co_await AwaitBallot(request)) co_return true;
  CO_RETURN_IF_ERROR(co_await knocked);
  co_return false;
}

State Candidate::Enter(const Election::Step& step) {
  const int64_t number = tailer_.tail().last_claim;
  if (step.state == State::kAsking) {
    spdlog::debug("asking the peers about epoch {}: {}", number, step.reason);
  } else if (step.state == State::kKnocking) {
    spdlog::debug("knocking at the store in epoch {}: {}", number, step.reason);
  } else if (step.state == State::kClaiming && std::exchange(stood_against_, number) != number) {
    spdlog::info("this node stands to follow epoch {}: {}", number, step.reason);
  }
  return step.state;
}

Task<Status> Candidate::Knock() {
  const Instant began = Now();
  CO_RETURN_IF_ERROR(co_await varve::Knock(*storage_.store, storage_.cluster));
  election_.OnKnocked(began, Now());
  co_return kOk;
}

// Another look would take three requests, and bring no news before the first was answered.
Task<bool> Candidate::AwaitBallot(Duration request) {
  const Tail& tail = tailer_.tail();
  for (const Instant until = Now() + request; Now() < until && Stands();) {
    if (election_.Resigned(tail)) break;
    const Election::Circumstances given = Circumstances(request);
    if (const auto carried = election_.ClaimingByBallot(tail, given); Now() >= carried.deadline) {
      Enter(carried);
      co_return true;
    }
    if (const auto asking = election_.Asking(tail, given); Now() >= asking.deadline) {
      Enter(asking);
      AskPeers();
    }
    Instant next = std::min(election_.Asking(tail, given).deadline,
                            election_.ClaimingByBallot(tail, given).deadline);
    const bool awaits_answers = Now() < election_.answers_due();
    if (awaits_answers) next = std::min(next, election_.answers_due());
    if (next >= until && !awaits_answers) break;
    co_await answered_.WaitUntil(std::min(next, until));
  }
  co_return false;
}

// Its panel still serves fresh reads. A claim might find a crumb of room, and end that, but no
// successor would have more room for a start.
Task<bool> Candidate::LeaderOnlyLacksRoom(Duration request) {
  if (!tailer_.last_panel() || !election_.Hears(tailer_.tail(), Circumstances(request), Now())) {
    co_return false;
  }
  const Leadership& leader = *node_.replica.view().leadership;
  const Member peer{.name = leader.name, .peer_address = leader.peer_address};
  TaskScope scope;
  const std::optional<Stance> stance =
      co_await Start(scope, node_.scout.Greet(peer)).OrAt(Now() + kGreetingPatience, std::nullopt);
  co_return stance && stance->lacks_room;
}

// Only the campaign's own dismissal counts. But claims that can lead nowhere would pile up for
// ever.
Task<bool> Candidate::DismissBeforeClaim() {
  const LogPosition end = tailer_.next();
  const std::optional<Panel> panel = tailer_.last_panel();
  if (!panel) co_return true;
  const bool dismissed = co_await dismissal_.BeforeClaim(*panel, end);
  co_return dismissed&& tailer_.next() == end;
}

void Candidate::AskPeers() {
  REACHED("election.asked_peers");
  ballots.Add();
  const Tail& tail = tailer_.tail();
  Ballot::Question question{.number = tail.last_claim};
  std::vector<Member> peers = node_.OtherFollowers();
  for (const Member& peer : peers) question.left.insert(peer.name);
  for (const Member& member : node_.shared.members()) question.left.erase(member.name);
  if (const Leadership& last = *node_.replica.view().leadership;
      !last.name.empty() && last.name != node_.shared.self.name) {
    peers.push_back({.name = last.name, .peer_address = last.peer_address});
    if (tail.has_leader()) question.holder = last.name;
  }
  if (tail.campaigns() == 0 && tail.handover) {
    question.holder = tail.handover->name;
    question.named = true;
  }
  question.asked = peers.size();
  questions_.Cancel();
  Ballot& ballot = election_.OnAsked({std::move(question), Now()});
  for (Member& peer : peers) questions_.Spawn(Ask(std::move(peer), ballot));
}

Task<> Candidate::Ask(Member peer, Ballot& ballot) {
  const std::optional<Stance> stance = co_await node_.scout.Greet(peer, node_.shared.self.may_lead);
  spdlog::debug(
      "{} answers the ballot on epoch {}: {}", peer.name, ballot.number(),
      stance ? fmt::format("it holds {}, and hears {}", stance->holds, stance->hears) : "no link");
  ballot.OnAnswer(peer.name, stance, Now());
  answered_.Notify();
  wake_();
}

Task<Status> Candidate::GoOn(Campaign& campaign) {
  const Slot last_batch = tailer_.last_batch();
  const Result<Campaign::Outcome> result = co_await campaign.Run();
  if (!result.ok() && ++campaign_failures_ == kFailuresOfARefusal) election_.OnRefused();
  CO_ASSIGN_OR_RETURN(const Campaign::Outcome outcome, result);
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
    CO_RETURN_IF_ERROR(co_await varve::LeaveVacant(storage_, tailer_));
  }
  vacancy_.reset();
  co_return kOk;
}

}  // namespace varve
