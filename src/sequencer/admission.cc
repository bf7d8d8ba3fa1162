#include "sequencer/admission.h"

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "catalog/identity.h"
#include "sequencer/judge.h"
#include "sequencer/reaper.h"
#include "store/absence.h"

namespace varve {
namespace {

// For the lookups of all connections together.
constexpr size_t kMostLookupBytes = 64 * kMiB;

// The reaper bounds its own rounds, which are no reason to refuse a client.
size_t RoomFor(const Proposal& proposal) {
  return proposal.id.origin == Reaper::kOwnOrigin ? 0 : proposal.bytes();
}

}  // namespace

Admission::Admission(Store& store, const ViewCell& views, size_t limit_bytes, Handlers handlers)
    : store_(store),
      views_(views),
      limit_bytes_(limit_bytes),
      handlers_(std::move(handlers)),
      by_store_({[this] { return AskStore(); }, [this] { return !empty(); }, handlers_.on_ready}),
      by_deputies_({handlers_.ask_deputies, [this] { return !empty(); }, handlers_.on_ready}) {}

void Admission::Add(Proposal proposal, Witness witness, bool stands_aside) {
  if (bytes_ >= limit_bytes_) {
    REACHED("admission.full");
    handlers_.refuse(
        proposal.id,
        {ErrorCode::kOverloaded,
         "the leader's queue of writes is full; nothing was applied. Send it again later"});
    return;
  }
  const Connection connection(proposal.id.origin, proposal.session);
  stands_aside |= standing_aside_.contains(connection) && !PLANTED_BUG("write_overtakes_not_after");
  if (stands_aside) ++standing_aside_[connection];
  Enter(stands_aside ? aside_ : queue_, std::move(proposal), witness);
}

void Admission::Rejoin(ClusterTime now) {
  for (; !aside_.empty(); aside_.pop_front()) {
    Entry& first = aside_.front();
    if (!first.is_dated() && first.proposal.steady_deadline >= now.steady()) return;
    REACHED("admission.stood_aside");
    const auto count = standing_aside_.find({first.proposal.id.origin, first.proposal.session});
    if (--count->second == 0) standing_aside_.erase(count);
    queue_.push_back(std::move(first));
  }
}

void Admission::AddUndated(Proposal proposal, Witness witness) {
  Enter(undated_, std::move(proposal), witness);
}

void Admission::Enter(std::deque<Entry>& queue, Proposal proposal, Witness witness) {
  bytes_ += RoomFor(proposal);
  not_afters_ += DeadlineOf(proposal.command).needs_store() ? 1 : 0;
  Entry& entry = queue.emplace_back(Entry{{std::move(proposal), Now()}});
  if (witness == Witness::kNone) return;
  TimeCheck& check = witness == Witness::kStore ? by_store_ : by_deputies_;
  entry.check = &check;
  entry.ticket = check.Want();
}

std::optional<Admission::Arrival> Admission::NextDated(ClusterTime now) {
  if (undated_.empty()) return std::nullopt;
  const Entry& first = undated_.front();
  if (!first.is_dated() && first.proposal.steady_deadline >= now.steady()) return std::nullopt;
  return TakeFront(undated_);
}

Task<Status> Admission::AskStore() {
  CO_RETURN_IF_ERROR(co_await store_.Exists(std::string(kIdentityName), Lane::kLog)
                         .OrAt(Now() + kRequestTimeout, TimedOut()));
  co_return kOk;
}

std::optional<Admission::Arrival> Admission::Next(const View& view, ClusterTime now) {
  for (Expire(now); !queue_.empty() && queue_.front().is_dated(); Expire(now)) {
    Proposal& first = queue_.front().proposal;
    const Connection connection(first.id.origin, first.session);
    const bool parked = parked_.contains(connection);
    if (!parked && Judge::CanDecide(first, view)) return TakeFront(queue_);
    // A peer may name any deadline, and a far one would overflow an Instant.
    const Timestamp deadline =
        std::clamp(first.steady_deadline, now.steady() - 1h, now.steady() + 1h);
    const Instant overdue_at = Now() + (deadline - now.steady()) + 1us;
    parked_[connection].push_back(std::move(queue_.front()));
    queue_.pop_front();
    if (!parked) tasks_.Spawn(LookAgain(connection, overdue_at));
  }
  return std::nullopt;
}

void Admission::Expire(ClusterTime now) {
  Rejoin(now);
  while (!queue_.empty() && queue_.front().proposal.steady_deadline < now.steady()) {
    REACHED("admission.deadline_passed");
    handlers_.refuse(
        TakeFront(queue_).proposal.id,
        {ErrorCode::kOverloaded,
         "the leader could not take the write in time; nothing was applied. Send it again later"});
  }
}

Task<> Admission::LookAgain(Connection connection, Instant overdue_at) {
  REACHED("admission.looked_again");
  co_await Yield();
  std::deque<Entry>& parked = parked_[connection];
  // Elements of a deque stay in place while more are added behind them.
  for (size_t i = 0; i < parked.size();) {
    Proposal& proposal = parked[i].proposal;
    const Status found = co_await RenewEvidence(proposal, overdue_at);
    if (found.ok()) {
      ++i;
    } else if (Now() >= overdue_at) {
      break;
    } else {
      OnLeave(proposal);
      handlers_.refuse(proposal.id, found.error());
      parked.erase(parked.begin() + static_cast<ptrdiff_t>(i));
    }
  }
  for (; !parked.empty(); parked.pop_back()) queue_.push_front(std::move(parked.back()));
  parked_.erase(connection);
  handlers_.on_ready();
}

Task<Status> Admission::RenewEvidence(Proposal& proposal, Instant overdue_at) {
  while (!Judge::CanDecide(proposal, *views_.Load())) {
    const CheckpointId tried = views_.Load()->checkpoint->id();
    const Instant deadline = std::min(Now() + kRequestTimeout / 2, overdue_at);
    Result<Evidence> evidence =
        co_await Within(deadline, LookUp(std::get<Commit>(proposal.command)));
    if (!evidence.Is(ErrorCode::kNotFound)) {
      CO_ASSIGN_OR_RETURN(proposal.evidence, std::move(evidence));
      break;
    }
    // V6: the lookup may have outlasted its checkpoint, or this node took the lead without the
    // newest. If the log has no newer one, either the object is lost, or this leader is deposed and
    // can confirm no refusal.
    views_.Load()->misses->Report(tried);
    const auto behind = [&] { return views_.Load()->committed_checkpoint.id > tried; };
    const auto moved_on = [&] { return views_.Load()->checkpoint->id() > tried; };
    while (!moved_on() && behind() && Now() < deadline) co_await Sleep(10ms);
    if (moved_on()) continue;
    co_return behind() ? TimedOut() : MissingFrom(store_, evidence.error().message);
  }
  co_return kOk;
}

Task<Result<Evidence>> Admission::LookUp(const Commit& commit) {
  const size_t bytes = LookupBytes(commit);
  if (lookup_bytes_ + bytes > kMostLookupBytes) {
    co_return Error{ErrorCode::kOverloaded,
                    "the leader is looking up too many keys; nothing was applied. Send it again "
                    "later"};
  }
  lookup_bytes_ += bytes;
  const absl::Cleanup refund = [this, bytes] { lookup_bytes_ -= bytes; };
  co_return co_await Gather(views_.Load(), commit);
}

Admission::Arrival Admission::TakeFront(std::deque<Entry>& queue) {
  Arrival arrival{std::move(queue.front().proposal), queue.front().at};
  queue.pop_front();
  OnLeave(arrival.proposal);
  return arrival;
}

void Admission::OnLeave(const Proposal& proposal) {
  bytes_ -= RoomFor(proposal);
  not_afters_ -= DeadlineOf(proposal.command).needs_store() ? 1 : 0;
}

}  // namespace varve
