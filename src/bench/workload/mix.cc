#include "bench/workload/mix.h"

#include <algorithm>

namespace varve::bench {

using Verb = Op::Verb;

Mix::Mix(Ledger& ledger, Options options, uint64_t seed)
    : ledger_(ledger),
      options_(options),
      random_(seed),
      ranking_(ledger.dataset().size()),
      read_ranks_(ledger.dataset().size(), 0.99),
      write_ranks_(ledger.dataset().size(), 0.7) {}

Read Mix::NextLatestRead() {
  Read read{.acknowledged = ledger_.observations().acknowledged()};
  if (!random_.Chance(options_.hot_key_share)) read.key = ranking_.Key(read_ranks_.Draw(random_));
  return read;
}

Read Mix::NextPastRead() {
  const Timestamp now = ledger_.observations().closed();
  const Duration oldest = std::min(options_.oldest_read, now - options_.loaded);
  return {.key = NextLatestRead().key, .at = now - Duration(random_.Below(oldest.count() + 1))};
}

Write Mix::NextWrite() {
  if (random_.Chance(options_.hot_key_share)) return {.ops = {{.key = ledger_.share().Key(0)}}};
  const uint64_t percent = random_.Below(100);
  if (percent < 60) return Update();
  if (percent < 75) return {.ops = {Draw(Verb::kPut)}};
  if (percent < 85) return {.ops = {Insert()}};
  if (percent < 95) return {.ops = {DrawPresent(Verb::kDelete)}};
  return Commit();
}

void Mix::NoteCommitted(const Write& write) {
  for (const Op& op : write.ops) {
    if (op.verb == Verb::kDelete) deleted_.emplace(op.rank, op.key);
  }
}

Op Mix::Draw(Verb verb) {
  const uint64_t rank = write_ranks_.Draw(random_);
  const Share& share = ledger_.share();
  const uint64_t position = std::min(share.Position(ranking_.Key(rank)), ledger_.own_keys() - 1);
  return {.verb = verb, .key = share.Key(position), .rank = rank};
}

Op Mix::DrawPresent(Verb verb) {
  constexpr int kDraws = 4;
  Op op;
  for (int draw = 0; draw < kDraws; ++draw) {
    op = Draw(verb);
    if (ledger_.Newest(op.key).present) return op;
  }
  op.verb = Verb::kInsert;
  return op;
}

Op Mix::Insert() {
  while (!deleted_.empty()) {
    const auto [rank, key] = deleted_.top();
    deleted_.pop();
    if (!ledger_.Newest(key).present) return {.verb = Verb::kInsert, .key = key, .rank = rank};
  }
  return DrawPresent(Verb::kDelete);
}

Write Mix::Update() {
  Op op = DrawPresent(Verb::kUpdate);
  if (random_.Chance(0.5)) return {.ops = {op}, .read_at = ledger_.observations().acknowledged()};
  op.version = ledger_.Newest(op.key).version();
  return {.ops = {op}};
}

// A PUT, a CHECK and one to three UPDATEs, less any whose key was already drawn.
Write Mix::Commit() {
  Write write{.ops = {Draw(Verb::kPut)}};
  const auto add = [&](const Op& op) {
    if (std::ranges::count(write.ops, op.key, &Op::key) == 0) write.ops.push_back(op);
  };
  Op check = Draw(Verb::kCheck);
  check.version = ledger_.Newest(check.key).version();
  add(check);
  for (uint64_t left = 1 + random_.Below(3); left > 0; --left) add(DrawPresent(Verb::kUpdate));
  if (random_.Chance(0.5)) write.read_at = ledger_.observations().acknowledged();
  return write;
}

}  // namespace varve::bench
