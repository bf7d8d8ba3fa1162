#include "sequencer/judge.h"

#include <algorithm>

#include "base/codec.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "sequencer/effects.h"

namespace varve {
namespace {

Error Conflict(const Op& op, const KeyState& key, std::string_view reason) {
  return MakeError(ErrorCode::kConflict, "key {} {}; its version is {}. Read it again and retry",
                   Quoted(op.key), reason, key.version());
}

Status CheckReadAt(std::optional<Timestamp> read_at, Timestamp now, const ClusterState& state) {
  // Below the horizon, a delete that would conflict may already have been dropped.
  if (read_at) RETURN_IF_ERROR(CheckRetained(*read_at, state));
  if (read_at && *read_at > now + kMaxFuture) return TooNew(*read_at, now);
  return kOk;
}

Status CheckCondition(const Commit& commit, const Op& op, const KeyState& key) {
  const Timestamp read_at =
      std::min(commit.read_at.value_or(Timestamp::Max()), op.read_at.value_or(Timestamp::Max()));
  if (key.changed_ts > read_at) {
    return Conflict(op, key,
                    fmt::format("was {} at {}, after READAT {}",
                                key.present ? "written" : "deleted", key.changed_ts, read_at));
  }
  if (op.kind == OpKind::kInsert && key.present) return Conflict(op, key, "already exists");
  const bool needs_key =
      op.kind == OpKind::kUpdate || op.kind == OpKind::kDelete || op.if_version == kAnyVersion;
  if (needs_key && !key.present) {
    return Conflict(op, key, "is absent");
  }
  if (op.if_version && op.if_version != kAnyVersion && op.if_version != key.version()) {
    return Conflict(op, key, fmt::format("is not at version {}", *op.if_version));
  }
  return kOk;
}

// A later copy of the write may have this deadline, and never arrive to say so.
Timestamp LatestDeadline(const Commit& commit) {
  if (!commit.not_after) return {};
  return std::min(*commit.not_after, Timestamp::Max() - kDeadlineSpread) + kDeadlineSpread;
}

}  // namespace

bool Judge::CanDecide(const Proposal& proposal, const View& view) {
  const auto& commit = std::get<Commit>(proposal.command);
  const auto conditions =
      std::ranges::count_if(commit.ops, [&](const Op& op) { return HasCondition(commit, op); });
  return !NeedsEvidence(commit) || ((proposal.evidence.as_of >= view.checkpoint->cut_ts() ||
                                     PLANTED_BUG("stale_evidence_trusted")) &&
                                    conditions == std::ssize(proposal.evidence.keys));
}

Verdict Judge::Decide(Proposal proposal, Timestamp ts, const View& view,
                      const ClusterState& state) {
  Verdict verdict{.id = proposal.id, .receipt = {ts}};
  Kept& kept = kept_.emplace_back(std::move(proposal));
  if (const Status resolved = Resolve(kept, view, state, verdict); !resolved.ok()) {
    verdict = {.id = verdict.id, .refusal = resolved.error()};
  } else {
    for (const Op& op : std::get<Commit>(kept.proposal.command).ops) {
      if (op.kind == OpKind::kDel) deleted_ts_[Checksum(op.key) % deleted_ts_.size()] = ts;
    }
  }
  if (verdict.mutations.empty()) kept_.pop_back();
  for (const Mutation& mutation : verdict.mutations) recent_.Add(mutation, ts);
  return verdict;
}

void Judge::Forget(const Verdict& verdict) {
  if (verdict.mutations.empty()) return;
  recent_.Forget(verdict.mutations.size());
  kept_.pop_front();
}

Status Judge::Resolve(Kept& kept, const View& view, const ClusterState& state,
                      Verdict& verdict) const {
  Proposal& proposal = kept.proposal;
  auto& commit = std::get<Commit>(proposal.command);
  const Timestamp ts = verdict.receipt.ts;
  if (const auto use = FindToken(proposal, view); use && use->ages_from() > state.token_horizon) {
    if (use->fingerprint != proposal.fingerprint) {
      return MakeError(ErrorCode::kInvalid,
                       "token {} belongs to a different write, committed at {}",
                       Quoted(commit.token), use->receipt.ts);
    }
    REACHED("judge.token_repeated");
    verdict.receipt = use->receipt;
    return kOk;
  }
  RETURN_IF_ERROR(CheckDeadline(proposal.command, ts));
  if (proposal.ticket && *proposal.ticket <= state.closed_blob_ticket &&
      !PLANTED_BUG("closed_ticket_accepted")) {
    REACHED("judge.ticket_closed");
    return Error{ErrorCode::kUnavailable,
                 "the upload of a large value took too long; nothing was applied. Send it again"};
  }
  RETURN_IF_ERROR(CheckReadAt(commit.read_at, ts, state));
  RETURN_IF_ERROR(CheckFormatAllows(commit, state.format));

  verdict.mutations.reserve(commit.ops.size());
  Effects effects(commit, state, verdict, kept.timer_keys);
  const KeyState* seen = proposal.evidence.keys.data();
  for (Op& op : commit.ops) {
    KeyState key;
    if (HasCondition(commit, op)) {
      RETURN_IF_ERROR(CheckReadAt(op.read_at, ts, state));
      key = *seen++;
      if (const auto row = WrittenSince(Space::kRows, op.key, proposal.evidence.as_of, view)) {
        key = StateOf(*row, op.kind);
      }
      key.AgeTo(PLANTED_BUG("expired_evidence_trusted") ? proposal.evidence.as_of : ts);
      RETURN_IF_ERROR(CheckCondition(commit, op, key));
    }
    if (commit.yields && op.kind != OpKind::kCheck &&
        deleted_ts_[Checksum(op.key) % deleted_ts_.size()] > commit.read_at) {
      return Conflict(op, key, "may have been deleted");
    }
    RETURN_IF_ERROR(effects.Add(op, key));
  }
  verdict.receipt.number = effects.number();
  if (!commit.token.empty()) {
    kept.token_use =
        Encode(TokenUse{proposal.fingerprint, verdict.receipt, LatestDeadline(commit)});
    verdict.mutations.push_back(
        {Space::kTokens, commit.token, RowKind::kInline, kept.token_use.view()});
  }
  return verdict.mutations.empty() ? kOk : admit_(verdict);
}

std::optional<TokenUse> Judge::FindToken(const Proposal& proposal, const View& view) const {
  const std::string& token = std::get<Commit>(proposal.command).token;
  if (token.empty()) return std::nullopt;
  if (const auto row = WrittenSince(Space::kTokens, token, proposal.evidence.as_of, view)) {
    if (Result<TokenUse> use = DecodeTokenUse(row->payload); use.ok()) return *use;
  }
  return proposal.evidence.token;
}

std::optional<RowView> Judge::WrittenSince(Space space, std::string_view key, Timestamp since,
                                           const View& view) const {
  const RecentWrites::Found found = recent_.Find(space, key, since);
  if (found.in_flight && !PLANTED_BUG("writes_in_flight_ignored")) {
    REACHED("judge.rests_on_write_in_flight");
    return found.in_flight;
  }
  if (!found.may_have_changed) return std::nullopt;
  return view.FindInIngest(space, key, since);
}

}  // namespace varve
