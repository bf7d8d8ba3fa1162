#include "server/commands/transaction.h"

#include <algorithm>

namespace varve::resp {
namespace {

// Enough of a value to tell whether it is an integer.
constexpr ValueRange kNumberPart{.size = 32};

Entry Uncommitted(const std::optional<Bytes>& value, ValueRange part) {
  if (!value) return {};
  return {Timestamp::Max(), value->Slice(std::min<size_t>(part.offset, value->size()), part.size),
          value->size()};
}

}  // namespace

Task<Result<Entries>> Transaction::Get(std::vector<std::string> keys, ValueRange part) {
  std::vector<std::string> unwritten;
  for (const std::string& key : keys) {
    if (!touched_[key].written) unwritten.push_back(key);
  }
  Entries stored;
  if (!unwritten.empty()) {
    CO_ASSIGN_OR_RETURN(stored, co_await session_.Get(when_, std::move(unwritten), part));
    when_ = When::At(stored.ts);
  }
  Entries found{when_.ts};
  auto next_stored = stored.entries.begin();
  for (const std::string& key : keys) {
    Touch& touch = touched_[key];
    if (!touch.written) touch.read_version = next_stored->version;
    found.entries.push_back(touch.written ? Uncommitted(touch.value, part)
                                          : std::move(*next_stored++));
  }
  co_return found;
}

void Transaction::Set(std::string_view key, std::optional<Bytes> value) {
  Touch& touch = touched_[std::string(key)];
  touch.written = true;
  touch.value = std::move(value);
  wrote_ = true;
}

// A plain command's ops are all of one kind.
Task<Result<Receipt>> Transaction::Apply(Commit commit) {
  const OpKind kind = commit.ops.front().kind;
  Entries old{.entries = std::vector<Entry>(commit.ops.size())};
  if (kind != OpKind::kPut) {
    std::vector<std::string> keys;
    std::ranges::transform(commit.ops, std::back_inserter(keys), &Op::key);
    const ValueRange part = kind == OpKind::kIncrement ? kNumberPart : ValueRange{.size = 0};
    CO_ASSIGN_OR_RETURN(old, co_await Get(std::move(keys), part));
  }
  if (!std::ranges::all_of(old.entries,
                           [&](auto& entry) { return Allows(kind, entry.present()); })) {
    co_return Error{ErrorCode::kConflict, "a condition was false"};
  }
  Receipt receipt;
  for (size_t i = 0; i < commit.ops.size(); ++i) {
    Op& op = commit.ops[i];
    const Entry& entry = old.entries[i];
    if (kind == OpKind::kIncrement) {
      CO_ASSIGN_OR_RETURN(receipt.number,
                          Incremented(entry.present(), ParseInteger(entry.value.view()), op.delta));
      Set(op.key, Bytes(std::to_string(receipt.number)));
    } else if (kind != OpKind::kDel) {
      Set(op.key, std::move(op.value));
    } else if (entry.present()) {
      ++receipt.number;
      Set(op.key, std::nullopt);
    }
  }
  co_return receipt;
}

Commit Transaction::ToCommit(const Watches& watches) const {
  std::map<std::string_view, Op> ops;
  for (const auto& [key, since] : watches.since) {
    ops[key] = {.kind = OpKind::kCheck, .key = key, .read_at = since};
  }
  for (const auto& [key, touch] : touched_) {
    if (!wrote_) break;
    const auto [place, unwatched] = ops.try_emplace(key, Op{.kind = OpKind::kCheck, .key = key});
    Op& op = place->second;
    // A watch began before the read, so it covers it.
    if (unwatched) op.if_version = touch.read_version;
    if (touch.written) op.kind = touch.value ? OpKind::kPut : OpKind::kDel;
    op.value = touch.value.value_or(Bytes());
  }
  Commit commit;
  for (auto& [key, op] : ops) commit.ops.push_back(std::move(op));
  return commit;
}

}  // namespace varve::resp
