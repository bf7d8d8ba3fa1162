#include "sequencer/judge.h"

#include <algorithm>

#include "base/codec.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "layers/check_format.h"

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
  if ((op.kind == OpKind::kUpdate || op.kind == OpKind::kDelete) && !key.present) {
    return Conflict(op, key, "is absent");
  }
  if (op.if_version == kAnyVersion ? !key.present
                                   : op.if_version && *op.if_version != key.version()) {
    return Conflict(op, key, fmt::format("is not at version {}", *op.if_version));
  }
  return kOk;
}

// A later copy of the write may have this deadline, and never arrive to say so.
Timestamp LatestDeadline(const Commit& commit) {
  if (!commit.not_after) return {};
  return std::min(*commit.not_after, Timestamp::Max() - kDeadlineSpread) + kDeadlineSpread;
}

Status CheckExtras(const Commit& commit, const ClusterState& state) {
  return commit.row_headers.empty() ? kOk : RequireFormat4(state.format, "a row header");
}

// `op` must be one of the commit's own.
std::string_view HeaderFor(const Op& op, const Commit& commit) {
  if (commit.row_headers.empty()) return {};
  return commit.row_headers[&op - commit.ops.data()];
}

// Adds what an op whose condition holds does to the verdict.
Status AddEffect(Op& op, std::string_view header, const KeyState& key, Verdict& verdict) {
  switch (op.kind) {
    case OpKind::kCheck:
      break;
    case OpKind::kDelete:
    case OpKind::kDel:
      if (!key.present) break;
      verdict.mutations.push_back({.key = op.key, .kind = RowKind::kDelete});
      break;
    case OpKind::kIncrement: {
      ASSIGN_OR_RETURN(verdict.receipt.number, Incremented(key.present, key.number, op.delta));
      op.value = Bytes(std::to_string(verdict.receipt.number));
      [[fallthrough]];
    }
    case OpKind::kPut:
    case OpKind::kInsert:
    case OpKind::kUpdate:
      if (!header.empty()) op.value = Bytes(PayloadOf(header, std::string(op.value.view())));
      verdict.mutations.push_back(
          {.key = op.key, .kind = KindOf(header, op.separated), .payload = op.value.view()});
  }
  return kOk;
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
  RETURN_IF_ERROR(CheckExtras(commit, state));

  verdict.mutations.reserve(commit.ops.size());
  uint64_t deleted = 0;
  const KeyState* seen = proposal.evidence.keys.data();
  for (Op& op : commit.ops) {
    KeyState key;
    if (HasCondition(commit, op)) {
      RETURN_IF_ERROR(CheckReadAt(op.read_at, ts, state));
      key = *seen++;
      if (const auto row = WrittenSince(Space::kRows, op.key, proposal.evidence.as_of, view)) {
        key = StateOf(*row, ts);
      }
      RETURN_IF_ERROR(CheckCondition(commit, op, key));
    }
    if (commit.yields && op.kind != OpKind::kCheck &&
        deleted_ts_[Checksum(op.key) % deleted_ts_.size()] > commit.read_at) {
      return Conflict(op, key, "may have been deleted");
    }
    const size_t earlier = verdict.mutations.size();
    RETURN_IF_ERROR(AddEffect(op, HeaderFor(op, commit), key, verdict));
    if (verdict.mutations.size() > earlier && verdict.mutations.back().kind == RowKind::kDelete) {
      deleted += op.delta == 0 ? 1 : op.delta;
    }
  }
  if (std::ranges::count(commit.ops, OpKind::kIncrement, &Op::kind) == 0) {
    verdict.receipt.number = static_cast<int64_t>(deleted);
  }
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
