#include "server/commands/transactions/transaction.h"

#include <algorithm>
#include <ranges>

namespace varve::resp {
namespace {

// Enough of a value to tell whether it is an integer.
constexpr ValueRange kNumberPart{.size = 32};

Entry Uncommitted(const std::optional<Bytes>& value, ValueRange part) {
  if (!value) return {};
  const ValueRange taken = part.Of(value->size());
  return {Timestamp::Max(), value->Slice(taken.offset, taken.size), value->size()};
}

}  // namespace

Task<Result<Entries>> Transaction::Get(std::vector<std::string> keys, ValueRange part) {
  std::vector<std::string> unwritten;
  for (const std::string& key : keys) {
    // The key is kept here and in the commit, and a value that was written goes into the reply.
    const Touch& touch = touched_[key];
    const size_t bytes =
        ReadBudget::kRowBytes + key.size() + Uncommitted(touch.value, part).value.size();
    CO_RETURN_IF_ERROR(session_.reservation().Charge(ReadBudget::kCopies * bytes));
    if (!touch.written) unwritten.push_back(key);
  }
  CO_RETURN_IF_ERROR(CheckKeyCount());
  Entries stored;
  if (!unwritten.empty()) {
    Result<Entries> read = co_await session_.Get(when_, std::move(unwritten), part);
    failed_ |= !read.ok();
    CO_ASSIGN_OR_RETURN(stored, std::move(read));
    when_ = When::At(stored.ts);
  }
  Entries found{when_.ts};
  auto next_stored = stored.entries.begin();
  for (const std::string& key : keys) {
    Touch& touch = touched_[key];
    Entry& entry = found.entries.emplace_back(touch.written ? Uncommitted(touch.value, part)
                                                            : std::move(*next_stored++));
    if (!touch.written) {
      if (IsExpiredAt(entry.expires_ts, judged_ts_)) entry = {};
      touch.read_version = entry.version;
      touch.stored_expiry = entry.expires_ts;
      touch.stored_bytes = entry.value_size;
    }
    if (entry.present()) entry.expires_ts = touch.expiry.Resolve(now(), touch.stored_expiry);
  }
  co_return found;
}

Task<Status> Transaction::Prefetch(std::vector<std::string> keys) {
  CO_ASSIGN_OR_RETURN(const Entries stored,
                      co_await session_.Get(when_, std::move(keys), {.size = 0}));
  when_ = When::At(stored.ts);
  co_return kOk;
}

Status Transaction::Put(std::string_view key, Bytes value, Expiry expiry) {
  if (IsExpiredAt(expiry.Resolve(now(), {}), now())) return Delete(key);
  return Set(key, std::move(value), expiry, /*changes=*/true);
}

Result<bool> Transaction::ChangeExpiry(std::string_view key, const Entry& old, Expiry expiry) {
  Touch& touch = touched_.find(key)->second;
  const bool applies = old.present() && expiry.Applies(now(), old.expires_ts);
  Expiry outcome = expiry;
  outcome.conditions = 0;
  const bool ends_key = IsExpiredAt(outcome.Resolve(now(), {}), now());
  if (touch.expiry.kind == Expiry::Kind::kKeep && !touch.asked && !ends_key) {
    touch.asked = expiry;
  } else {
    touch.SettleExpiry();
  }
  if (!applies) return false;
  wrote_ = true;
  touch.expiry = outcome;
  RETURN_IF_ERROR(ends_key ? Delete(key) : CheckKeyCount());
  return true;
}

void Transaction::Touch::SettleExpiry() {
  if (rests_on_expiry()) reliance = Reliance::kValue;
  asked.reset();
}

Status Transaction::Set(std::string_view key, std::optional<Bytes> value, Expiry expiry,
                        bool changes) {
  const auto [place, is_new] = touched_.try_emplace(std::string(key));
  Touch& touch = place->second;
  if (expiry.kind != Expiry::Kind::kKeep) {
    touch.expiry = expiry;
    touch.asked.reset();
  } else if (touch.asked && !touch.written) {
    // An expiry that was asked for earlier took effect only if the key was present then.
    touch.SettleExpiry();
  }
  touch.written = true;
  touch.value = std::move(value);
  touch.added.reset();
  wrote_ |= changes;
  RETURN_IF_ERROR(CheckKeyCount());
  if (!is_new) return kOk;
  // The key is kept here and in the commit.
  return session_.reservation().Charge(ReadBudget::kCopies * (ReadBudget::kRowBytes + key.size()));
}

Status Transaction::CheckKeyCount() {
  if (!wrote_ || touched_.size() <= kMaxCommitOps) return kOk;
  failed_ = true;
  return MakeError(ErrorCode::kInvalid, "a transaction that writes may name at most {} keys",
                   kMaxCommitOps);
}

// What the transaction has written itself is certain, except for the sum that an increment left.
void Transaction::Rely(std::string_view key, Reliance reliance) {
  Touch& touch = touched_.find(key)->second;
  if (!touch.written || (touch.added && reliance == Reliance::kValue)) {
    touch.reliance = std::max(touch.reliance, reliance);
  }
}

std::optional<Timestamp> Transaction::VersionReliedOn(const Touch& touch) {
  if (touch.reliance == Reliance::kNothing) return std::nullopt;
  const bool any_will_do =
      touch.reliance == Reliance::kPresence && touch.read_version != Timestamp{};
  return any_will_do ? kAnyVersion : touch.read_version;
}

bool Transaction::reads_more_than_it_relies_on() const {
  return wrote_ && std::ranges::any_of(touched_, [](const auto& entry) {
           return entry.second.read_version != VersionReliedOn(entry.second);
         });
}

uint64_t Transaction::bytes_to_copy() const {
  uint64_t bytes = 0;
  for (const Touch& touch : touched_ | std::views::values) {
    if (!touch.written && (touch.asked || touch.expiry != Expiry::Keep())) {
      bytes += touch.stored_bytes;
    }
  }
  return wrote_ ? bytes : 0;
}

// A plain command's ops are all of one kind.
Task<Result<Receipt>> Transaction::Apply(Commit commit) {
  const OpKind kind = commit.ops.front().kind;
  const Expiry* const given = ExpiryOf(commit, commit.ops.front());
  const Expiry expiry = given != nullptr ? *given : Expiry{};
  Entries old;
  if (kind != OpKind::kPut || expiry.kind == Expiry::Kind::kKeep) {
    std::vector<std::string> keys;
    std::ranges::transform(commit.ops, std::back_inserter(keys), &Op::key);
    const ValueRange part = kind == OpKind::kIncrement ? kNumberPart : ValueRange{.size = 0};
    CO_ASSIGN_OR_RETURN(old, co_await Get(std::move(keys), part));
  }
  if (Allows(kind, true) != Allows(kind, false)) {
    for (const Op& op : commit.ops) Rely(op.key, Reliance::kPresence);
  }
  if (!std::ranges::all_of(old.entries,
                           [&](auto& entry) { return Allows(kind, entry.present()); })) {
    co_return Error{ErrorCode::kConflict, "a condition was false"};
  }
  Receipt receipt{.number = std::ranges::count_if(old.entries, &Entry::present)};
  for (Op& op : commit.ops) {
    if (kind == OpKind::kIncrement) {
      CO_ASSIGN_OR_RETURN(receipt.number, Increment(op.key, old.entries.front(), op.delta));
    } else if (kind == OpKind::kExpire) {
      CO_ASSIGN_OR_RETURN(receipt.number, ChangeExpiry(op.key, old.entries.front(), expiry));
    } else {
      CO_RETURN_IF_ERROR(kind == OpKind::kDel ? Delete(op.key)
                                              : Put(op.key, std::move(op.value), expiry));
    }
  }
  co_return receipt;
}

Result<int64_t> Transaction::Increment(const std::string& key, const Entry& old, int64_t delta) {
  Result<int64_t> sum = Incremented(old.present(), ParseInteger(old.value.view()), delta);
  if (!sum.ok()) Rely(key, Reliance::kValue);
  RETURN_IF_ERROR(sum);
  Touch& touch = touched_[key];
  std::optional<int64_t> added = touch.written ? touch.added : 0;
  // The leader tests only the total for overflow, which is enough if every step goes one way.
  if (added && ((*added != 0 && (*added < 0) != (delta < 0)) ||
                __builtin_add_overflow(*added, delta, &*added))) {
    Rely(key, Reliance::kValue);
    added.reset();
  }
  RETURN_IF_ERROR(Put(key, Bytes(std::to_string(*sum)), Expiry::Keep()));
  touch.added = added;
  return sum;
}

std::optional<Expiry> Transaction::Touch::Fill(Op& op, bool checked) const {
  const Expiry sent = checked ? expiry : asked.value_or(expiry);
  if (!checked && added) {
    op.kind = OpKind::kIncrement;
    op.delta = *added;
  } else if (written) {
    op.kind = value ? OpKind::kPut : OpKind::kDel;
    op.value = value.value_or(Bytes());
    const bool keeps_none = checked && sent == Expiry::Keep() && stored_expiry == Timestamp{};
    return sent == Expiry{} || keeps_none ? std::nullopt : std::optional(sent);
  } else if (sent != Expiry::Keep()) {
    op.kind = OpKind::kExpire;
  }
  return sent == Expiry::Keep() ? std::nullopt : std::optional(sent);
}

Commit Transaction::ToCommit(const Watches& watches, bool checked) const {
  std::map<std::string_view, std::pair<Op, std::optional<Expiry>>> ops;
  for (const auto& [key, since] : watches.since) {
    ops[key].first = {.kind = OpKind::kCheck, .key = key, .read_at = since};
  }
  for (const auto& [key, touch] : touched_) {
    const std::optional<Timestamp> version = checked ? touch.read_version : VersionReliedOn(touch);
    if (!wrote_ || (!touch.written && !touch.asked && !version)) continue;
    const auto [place, unwatched] = ops.try_emplace(key);
    auto& [op, expiry] = place->second;
    // A watch began before the read, so it covers it.
    if (unwatched) op = {.kind = OpKind::kCheck, .key = key, .if_version = version};
    expiry = touch.Fill(op, checked);
  }
  Commit commit;
  for (auto& [op, expiry] : ops | std::views::values) AddOp(commit, std::move(op), expiry);
  return commit;
}

}  // namespace varve::resp
