#include "sequencer/admission.h"

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "catalog/identity.h"
#include "sequencer/judge.h"
#include "store/absence.h"

namespace varve {
namespace {

// For the lookups of all connections together.
constexpr size_t kMostLookupBytes = 64 * kMiB;
// A request for the store's date that is unanswered for this long gets another beside it.
constexpr Duration kDatePatience = 100ms;
constexpr Duration kDateRetryPause = 2ms;

}  // namespace

Admission::Admission(Store& store, const ViewCell& views, size_t limit_bytes, Handlers handlers)
    : store_(store), views_(views), limit_bytes_(limit_bytes), handlers_(std::move(handlers)) {
  tasks_.Spawn(KeepDated());
}

void Admission::Add(Proposal proposal, bool needs_date) {
  if (bytes_ >= limit_bytes_) {
    REACHED("admission.full");
    handlers_.refuse(
        proposal.id,
        {ErrorCode::kOverloaded,
         "the leader's queue of writes is full; nothing was applied. Send it again later"});
    return;
  }
  bytes_ += proposal.bytes();
  deadlines_ += DeadlineOf(proposal.command) ? 1 : 0;
  queue_.push_back(std::move(proposal));
  ++added_;
  if (!needs_date) return;
  needing_date_ = added_;
  date_wanted_.Notify();
}

void Admission::AddUndated(Proposal proposal) {
  undated_.emplace_back(dates_asked_, std::move(proposal));
  date_wanted_.Notify();
}

std::optional<Proposal> Admission::NextDated(ClusterTime now) {
  if (undated_.empty()) return std::nullopt;
  auto& [asked_before, first] = undated_.front();
  if (date_answered_ <= asked_before && first.steady_deadline >= now.steady()) return std::nullopt;
  Proposal proposal = std::move(first);
  undated_.pop_front();
  return proposal;
}

bool Admission::WantsDate() const {
  return (dated_ < needing_date_ && bytes_ > 0) ||
         (!undated_.empty() && date_answered_ <= undated_.back().first);
}

bool Admission::FrontAwaitsDate() const {
  return dated_ < needing_date_ && added_ - queue_.size() >= dated_ &&
         DeadlineOf(queue_.front().command).has_value();
}

Task<> Admission::KeepDated() {
  for (;;) {
    co_await date_wanted_.Wait();
    for (Duration patience = kDatePatience; WantsDate();) {
      const uint64_t before = date_answered_;
      tasks_.Spawn(ReadDate());
      // A directory answers at once.
      if (date_answered_ == before) co_await date_read_.WaitUntil(Now() + patience);
      patience =
          date_answered_ > before ? kDatePatience : std::min(2 * patience, 8 * kDatePatience);
    }
  }
}

Task<> Admission::ReadDate() {
  const uint64_t covered = added_;
  const uint64_t number = ++dates_asked_;
  const Result<bool> answer = co_await store_.Exists(std::string(kIdentityName), Lane::kLog)
                                  .OrAt(Now() + kRequestTimeout, TimedOut());
  if (answer.ok()) {
    dated_ = std::max(dated_, covered);
    date_answered_ = std::max(date_answered_, number);
    handlers_.on_ready();
  } else {
    co_await Sleep(kDateRetryPause);
  }
  date_read_.Notify();
}

std::optional<Proposal> Admission::Next(const View& view, ClusterTime now) {
  for (Expire(now); !queue_.empty() && !FrontAwaitsDate(); Expire(now)) {
    const Connection connection(queue_.front().id.origin, queue_.front().session);
    const bool parked = parked_.contains(connection);
    if (!parked && Judge::CanDecide(queue_.front(), view)) return TakeFront();
    // A peer may name any deadline, and a far one would overflow an Instant.
    const Timestamp deadline =
        std::clamp(queue_.front().steady_deadline, now.steady() - 1h, now.steady() + 1h);
    const Instant overdue_at = Now() + (deadline - now.steady()) + 1us;
    parked_[connection].push_back(std::move(queue_.front()));
    queue_.pop_front();
    if (!parked) tasks_.Spawn(LookAgain(connection, overdue_at));
  }
  return std::nullopt;
}

void Admission::Expire(ClusterTime now) {
  while (!queue_.empty() && queue_.front().steady_deadline < now.steady()) {
    REACHED("admission.deadline_passed");
    handlers_.refuse(
        TakeFront().id,
        {ErrorCode::kOverloaded,
         "the leader could not take the write in time; nothing was applied. Send it again later"});
  }
}

Task<> Admission::LookAgain(Connection connection, Instant overdue_at) {
  REACHED("admission.looked_again");
  co_await Yield();
  std::deque<Proposal>& parked = parked_[connection];
  // Elements of a deque stay in place while more are added behind them.
  for (size_t i = 0; i < parked.size();) {
    Proposal& proposal = parked[i];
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
  queue_.insert(queue_.begin(), std::make_move_iterator(parked.begin()),
                std::make_move_iterator(parked.end()));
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

Proposal Admission::TakeFront() {
  Proposal proposal = std::move(queue_.front());
  queue_.pop_front();
  OnLeave(proposal);
  return proposal;
}

void Admission::OnLeave(const Proposal& proposal) {
  bytes_ -= proposal.bytes();
  deadlines_ -= DeadlineOf(proposal.command) ? 1 : 0;
}

}  // namespace varve
