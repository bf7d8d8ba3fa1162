#include "session/write_pipeline.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "cluster/context/context.h"
#include "session/value_copies.h"

namespace varve {
namespace {

// A node that has had no reply for this long may be unknown to the leader.
constexpr Duration kLeaderSilence = 1s;
constexpr Duration kAtOnce = 100ms;

// The size from which this commit's values go to a blob.
size_t SeparationThreshold(const Proposal& proposal, const NodeShared& node) {
  const bool bulky = proposal.bytes() > node.tuning.inline_commit_bytes;
  return std::max(kNeverSeparatedBytes + 1,
                  bulky ? node.environment.storage.tuning.large_value_bytes / 4
                        : node.environment.storage.tuning.large_value_bytes);
}

// A node that lags cannot know: it may be replaying records from when the store was full.
bool KnowsStoreIsFull(const View& view) {
  return view.state->store_full && view.Lag(Now()) < kMaxLag;
}

bool KnowsNoRoomFor(const Commit& commit, const View& view) {
  return KnowsStoreIsFull(view) && WritesValues(commit);
}

bool MustCopyValues(const Proposal& proposal, const Status& prepared, bool no_room) {
  return prepared.ok() && !no_room && BytesToCopy(proposal) > 0;
}

// A write that found no room may have committed before.
bool WantsEvidence(const Commit& commit, const Status& prepared) {
  if (prepared.ok()) return NeedsEvidence(commit);
  return prepared.Is(ErrorCode::kFull) && !commit.token.empty();
}

// The answer, if it needs no leader. A write that has already committed needs no room, and is
// spared the reading of the date for its deadline, which a slow store leaves no time for.
std::optional<Result<Receipt>> KnownVerdict(const Proposal& proposal, const Status& prepared,
                                            Gateway& gateway) {
  const std::optional<TokenUse>& use = proposal.evidence.token;
  const bool repeats = use && use->fingerprint == proposal.fingerprint &&
                       use->ages_from() > gateway.TakeView()->state->token_horizon;
  if (repeats && (!prepared.ok() || std::get<Commit>(proposal.command).not_after)) {
    return Result<Receipt>(use->receipt);
  }
  if (!prepared.ok()) return Result<Receipt>(prepared.error());
  return std::nullopt;
}

// A write that is given up runs out of time at once, for which neither leader nor load is to blame.
Result<Receipt> Explained(Result<Receipt> verdict, bool abandoned, bool yields) {
  const bool too_late = verdict.Is(ErrorCode::kOverloaded) || verdict.Is(ErrorCode::kNoLeader);
  if ((abandoned && too_late) || (yields && verdict.Is(ErrorCode::kConflict))) return GivenUp();
  return verdict;
}

// A blob's ticket is dated by the View, and a leader keeps it open only for a node that it hears
// from. Otherwise, as just after a pause or a cut, the ticket may be closed from the start (B2).
Task<> AwaitLeader(Gateway& gateway, Instant deadline) {
  // A leader hears itself, though on a slow store its own word is always as old as a create.
  const auto is_heard = [](const View& view, Instant now) {
    return now < view.freshness.serving_until || view.Unvouched(now) <= kLeaderSilence;
  };
  while (!is_heard(*gateway.TakeView(), Now()) && Now() < deadline) co_await Sleep(5ms);
}

}  // namespace

Future<Result<Receipt>> WritePipeline::Submit(Command command, Instant awaited_until,
                                              Instant* prepared_at,
                                              std::shared_ptr<WrittenNumbers> numbers) {
  if (const Status valid = Validate(command); !valid.ok()) {
    return Future<Result<Receipt>>::Ready(valid.error());
  }
  // A leader of release 0.4.0 would skip what it does not know, and commit the rest.
  if (const auto* commit = std::get_if<Commit>(&command); commit != nullptr && HasExtras(*commit)) {
    const Status allowed = CheckFormatAllows(*commit, gateway_.TakeView()->state->format);
    if (!allowed.ok()) return Future<Result<Receipt>>::Ready(allowed.error());
  }
  return Start(tasks_, Write(std::move(command), awaited_until, prepared_at, std::move(numbers)));
}

void WritePipeline::YieldToNewerWrites() {
  yields_after_ = gateway_.TakeView()->applied_ts();
  let_go_before_yielding_ = taken_;
  for (Turn& turn : turns_) turn.given_up = true;
}

void WritePipeline::StopWaiting() {
  Abandon();
  for (const Promise<Result<Receipt>>& answer : answers_) answer.Set(NoVerdictInTime());
}

Task<> WritePipeline::Drain() {
  while (!idle()) co_await drained_.Wait();
}

Task<Result<Receipt>> WritePipeline::Write(Command command, Instant awaited_until,
                                           Instant* prepared_at,
                                           std::shared_ptr<WrittenNumbers> numbers) {
  const Instant now = Now();
  const uint64_t number = ++taken_;
  const bool is_commit = std::holds_alternative<Commit>(command);
  const absl::Cleanup leave = [this, place = unanswered_.Add(now, awaited_until)] {
    unanswered_.Remove(place);
    if (idle()) drained_.Notify();
  };
  Turn& turn = turns_.emplace_back();
  NodeShared& node = gateway_.shared();
  Submission submission{.proposal = {.session = session_, .command = std::move(command)},
                        .arrived = arrived_.value_or(now),
                        .client_wait = client_wait_,
                        .numbers = std::move(numbers)};
  Proposal& proposal = submission.proposal;
  const auto [waited, waited_until] = std::exchange(waited_, {0s, kLongAgo});
  const Duration time_left = kRequestTimeout - (now < waited_until + kAtOnce ? waited : 0s);
  // Its turn comes only after the writes before it.
  const Instant turn_deadline =
      unanswered_.size() > 1 ? std::max(last_deadline_, now + kRequestTimeout) : now + time_left;
  const Duration transfer = TransferTime(proposal.bytes());
  turn.latest_possible = now + kTransferTimeout;
  submission.deadline = turn.latest = last_deadline_ =
      std::min(turn_deadline + transfer, turn.latest_possible);
  turn.allowed = kRequestTimeout + transfer;
  turn.awaited_until = awaited_until;
  if (turns_.size() == 1) turn.began = now;

  std::optional<OpenTickets::Hold> ticket;
  Status prepared = kOk;
  if (const auto* commit = std::get_if<Commit>(&proposal.command)) {
    // An empty commit only checks what its client has read, so like a read it is never shed.
    submission.surplus = unanswered_.surplus() && !commit->ops.empty();
    if (!commit->token.empty()) proposal.fingerprint = Fingerprint(*commit);
    const size_t threshold = SeparationThreshold(proposal, node);
    const bool uploads = std::ranges::any_of(
        commit->ops, [&](const Op& op) { return op.value.size() >= threshold; });
    // In a full store, refuse the write here: an upload, or the leader's refusal in the log, would
    // take room.
    const bool no_room = KnowsNoRoomFor(*commit, *gateway_.TakeView());
    if (uploads && !no_room) {
      prepared = co_await Upload(submission, threshold, turn, ticket);
      PAUSE_POINT("write.uploaded");
    }
    if (WantsEvidence(*commit, prepared)) {
      Result<Evidence> evidence =
          co_await Within(std::min({submission.deadline, awaited_until,
                                    Now() + node.tuning.pipeline.lookup_patience}),
                          lookups_.LookUp(*commit));
      if (evidence.ok()) proposal.evidence = *std::move(evidence);
      PAUSE_POINT("write.observed");
    }
    if (MustCopyValues(proposal, prepared, no_room)) {
      prepared = co_await UploadCopies(submission, BytesToCopy(proposal), turn, ticket);
    }
    // With a token that is in use, the leader's answer takes no room for values.
    if (no_room && (uploads || !proposal.evidence.token)) prepared = StoreIsFull();
  }

  const auto answer = turn.Awaited(submission.answer.future());
  turn.MarkPrepared(prepared_at);
  if (auto known = KnownVerdict(proposal, prepared, gateway_)) {
    Release();
    co_return *std::move(known);
  }
  const absl::Cleanup forget = [this, place = answers_.insert(answers_.end(), submission.answer)] {
    answers_.erase(place);
  };
  turn.submission = std::move(submission);
  Release();
  Result<Receipt> verdict = co_await answer;
  if (is_commit) NoteVerdict(number, verdict);
  co_return Explained(std::move(verdict), abandoned(), Yields(number));
}

void WritePipeline::NoteVerdict(uint64_t place, const Result<Receipt>& verdict) {
  if (verdict.ok()) last_committed_ = std::max(last_committed_, place);
  if (verdict.Is(ErrorCode::kUnknown)) last_unknown_ = std::max(last_unknown_, place);
}

Task<Status> WritePipeline::Upload(Submission& submission, size_t threshold, const Turn& turn,
                                   std::optional<OpenTickets::Hold>& ticket) {
  NodeShared& node = gateway_.shared();
  const Instant began = Now();
  const Duration upload_time = node.tuning.pipeline.upload_and_commit_time;
  co_await AwaitLeader(gateway_,
                       std::min(began + kRequestTimeout - upload_time, turn.awaited_until));
  // That wait is no sign that the store is behind.
  const Duration waited = Elapsed(began, Now());
  const Instant start_by = submission.deadline - upload_time + waited;
  if (!ticket) ticket.emplace(node.open_tickets, gateway_.TakeView()->applied_ts());
  const Status uploaded =
      co_await Within([&turn] { return std::min(turn.Deadline(), turn.awaited_until); },
                      Separate(submission.proposal, threshold, start_by));
  const bool ran_out = !uploaded.ok() && Now() >= turn.Deadline();
  co_return ran_out&& waited > kLeaderSilence / 2 ? NoLeaderInTime() : uploaded;
}

Task<Status> WritePipeline::UploadCopies(Submission& submission, uint64_t bytes, Turn& turn,
                                         std::optional<OpenTickets::Hold>& ticket) {
  if (bytes > kMaxValueBytes) {
    co_return MakeError(ErrorCode::kInvalid,
                        "a commit changes the expiry of at most {} bytes of values, not {}",
                        kMaxValueBytes, bytes);
  }
  // A newer value may commit meanwhile. The leader can reuse that while its ticket is open.
  ticket.emplace(gateway_.shared().open_tickets,
                 std::min(submission.proposal.ticket.value_or(Timestamp::Max()),
                          submission.proposal.evidence.as_of - kRequestTimeout));
  const Duration transfer = TransferTime(bytes);
  turn.allowed += transfer;
  submission.deadline = turn.latest = std::min(turn.latest + transfer, turn.latest_possible);
  last_deadline_ = std::max(last_deadline_, turn.latest);
  const auto copy = [&] { return FetchAndUpload(submission, turn, ticket); };
  const Status copied =
      co_await Within([&turn] { return std::min(turn.Deadline(), turn.awaited_until); },
                      lookups_.RunInRoom(ReadBudget::kCopies * bytes, copy));
  // An upload would blame itself for time that the lookup and the fetch may have used up.
  co_return copied.Is(ErrorCode::kUnavailable) ? CouldNotCopy() : copied;
}

Task<Status> WritePipeline::FetchAndUpload(Submission& submission, const Turn& turn,
                                           std::optional<OpenTickets::Hold>& ticket) {
  co_await CopyValues(gateway_.TakeView(), submission.proposal);
  const size_t threshold = SeparationThreshold(submission.proposal, gateway_.shared());
  co_return co_await Upload(submission, threshold, turn, ticket);
}

Task<Status> WritePipeline::Separate(Proposal& proposal, size_t threshold, Instant start_by) {
  std::vector<std::pair<Op*, Future<Result<BlobPointer>>>> uploads;
  for (Op& op : std::get<Commit>(proposal.command).ops) {
    if (op.value.size() >= threshold) {
      uploads.emplace_back(&op, gateway_.shared().packer->Add(op.value, start_by));
    }
  }
  for (const auto& [op, upload] : uploads) {
    CO_ASSIGN_OR_RETURN(const BlobPointer pointer, co_await upload);
    op->value = Encode(pointer);
    op->separated = true;
    proposal.ticket = std::min(proposal.ticket.value_or(Timestamp::Max()), pointer.blob.ticket);
  }
  co_return kOk;
}

void WritePipeline::Release() {
  while (!turns_.empty() && turns_.front().prepared) {
    std::optional<Submission>& submission = turns_.front().submission;
    if (submission && turns_.front().given_up) {
      submission->answer.Set(GivenUp());
    } else if (submission) {
      submission->deadline = turns_.front().Deadline();
      auto* commit = std::get_if<Commit>(&submission->proposal.command);
      if (yields_after_ && commit != nullptr) {
        commit->yields = true;
        commit->read_at = std::min(*yields_after_, commit->read_at.value_or(Timestamp::Max()));
      }
      gateway_.Submit(*std::move(submission));
    }
    turns_.pop_front();
    if (!turns_.empty()) turns_.front().began = Now();
  }
}

}  // namespace varve
