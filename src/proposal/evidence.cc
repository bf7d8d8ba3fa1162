#include "proposal/evidence.h"

#include <algorithm>
#include <vector>

#include "base/async.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "base/read_budget.h"
#include "layers/searches.h"
#include "layers/snapshot.h"

namespace varve {
namespace {

// Other connections get a turn after this many.
constexpr size_t kLookupsPerTurn = 256;

KeyState StateOf(const std::optional<Version>& row, OpKind kind) {
  return row ? varve::StateOf(row->view(), kind) : KeyState{};
}

Task<Status> LookUpMany(const Snapshot& snapshot, const Commit& commit, Evidence& evidence) {
  std::vector<Search> searches;
  searches.reserve(std::min(commit.ops.size(), kLookupsInFlight));
  for (auto op = commit.ops.begin(); op != commit.ops.end(); searches.clear()) {
    auto searched = op;
    for (; op != commit.ops.end() && searches.size() < kLookupsInFlight; ++op) {
      if (HasCondition(commit, *op)) searches.push_back(snapshot.NewSearch(op->key));
    }
    AdvanceAll(searches);
    co_await FinishAll(searches);
    for (Search& search : searches) {
      CO_RETURN_IF_ERROR(search.outcome());
      while (!HasCondition(commit, *searched)) ++searched;
      evidence.keys.push_back(StateOf(*search.outcome(), (searched++)->kind));
    }
    if (op != commit.ops.end() && evidence.keys.size() % kLookupsPerTurn == 0) co_await Yield();
  }
  co_return kOk;
}

}  // namespace

bool HasCondition(const Commit& commit, const Op& op) {
  // A write that sets an expiry must know the last one, to take its timer away.
  return op.kind != OpKind::kPut || op.if_version || op.read_at || commit.read_at ||
         ExpiryOf(commit, op) != nullptr;
}

bool NeedsEvidence(const Commit& commit) {
  return !commit.token.empty() ||
         std::ranges::any_of(commit.ops, [&](const Op& op) { return HasCondition(commit, op); });
}

size_t LookupBytes(const Commit& commit) {
  const size_t lookups =
      std::ranges::count_if(commit.ops, [&](const Op& op) { return HasCondition(commit, op); });
  return std::clamp<size_t>(lookups, 1, kLookupsInFlight) * ReadBudget::kLookupBytes;
}

std::optional<int64_t> KeyState::number() const {
  if (!present) return std::nullopt;
  if (const auto* details = std::get_if<Details>(&content)) return details->number;
  if (const auto* plain = std::get_if<int64_t>(&content)) return *plain;
  return std::nullopt;
}

Timestamp KeyState::expires_ts() const {
  const auto* details = std::get_if<Details>(&content);
  return details != nullptr ? details->expires_ts : Timestamp{};
}

RowView KeyState::row() const {
  const auto* details = std::get_if<Details>(&content);
  if (details == nullptr) return {};
  return {{}, changed_ts, details->kind, details->payload.view()};
}

void KeyState::AgeTo(Timestamp ts) {
  if (!IsExpiredAt(expires_ts(), ts)) return;
  present = false;
  changed_ts = expires_ts();
}

KeyState StateOf(const RowView& row, OpKind kind) {
  if (!PresentAt(row, row.ts)) {
    // To clear an expired row away changes nothing that a client can have read.
    const Timestamp expired = row.cleared_expiry();
    return {expired != Timestamp{} ? expired : row.ts};
  }
  KeyState state{row.ts, /*present=*/true};
  const auto number = IsPointer(row.kind) ? std::nullopt : ParseInteger(row.body());
  if (kind == OpKind::kExpire) {
    state.content = KeyState::Details{number, row.expires_ts(), row.kind, Bytes::Copy(row.payload)};
  } else if (row.expires_ts() != Timestamp{}) {
    state.content = KeyState::Details{number, row.expires_ts()};
  } else if (number) {
    state.content = *number;
  }
  return state;
}

Task<Result<Evidence>> Gather(ViewPtr view, const Commit& commit) {
  Evidence evidence{.as_of = view->applied_ts()};
  // Looking at the client's timestamp hides a newer delete.
  const Timestamp at = PLANTED_BUG("write_judged_at_old_timestamp")
                           ? std::min(commit.read_at.value_or(evidence.as_of), evidence.as_of)
                           : evidence.as_of;
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(std::move(view), at));

  if (commit.ops.size() != 1) {
    CO_RETURN_IF_ERROR(co_await LookUpMany(snapshot, commit, evidence));
  } else if (const Op& op = commit.ops.front(); HasCondition(commit, op)) {
    CO_ASSIGN_OR_RETURN(const auto row, co_await snapshot.Find(Space::kRows, op.key));
    evidence.keys.push_back(StateOf(row, op.kind));
  }

  if (!commit.token.empty()) {
    CO_ASSIGN_OR_RETURN(const auto row, co_await snapshot.Find(Space::kTokens, commit.token));
    if (row) {
      CO_ASSIGN_OR_RETURN(evidence.token, DecodeTokenUse(row->payload.view()));
    }
  }
  co_return evidence;
}

uint64_t Fingerprint(const Commit& commit) {
  uint64_t hash = Checksum(Encode(commit.read_at).view());
  for (const Op& op : commit.ops) {
    Op without_value = op;
    without_value.value = {};
    hash = Checksum(op.value.view(), Checksum(Encode(without_value).view(), hash));
  }
  // Stored tokens hold this hash, so a field that was added later counts only if it is present.
  if (!commit.row_headers.empty()) hash = Checksum(Encode(commit.row_headers).view(), hash);
  if (!commit.expiries.empty()) hash = Checksum(Encode(commit.expiries).view(), ~hash);
  return hash;
}

}  // namespace varve
