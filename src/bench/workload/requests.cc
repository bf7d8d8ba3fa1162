#include "bench/workload/requests.h"

#include <algorithm>
#include <array>

namespace varve::bench {
namespace {

using Verb = Op::Verb;

constexpr std::array<const char*, 5> kVerbs{"PUT", "INSERT", "UPDATE", "DELETE", "CHECK"};

void CheckEntry(Ledger& ledger, uint64_t key, Timestamp ts, std::optional<std::string_view> value,
                Timestamp version, ScanCheck::Use use = ScanCheck::Use::kJudge) {
  const std::optional<WriteId> write = value ? ledger.dataset().Identify(key, *value) : 0;
  if (ledger.observations().floor()) {
    // The value has been hashed, and this touches the memory that judging it would.
    if (ledger.share().Has(key)) ledger.Newest(key);
  } else if (!write) {
    ledger.NoteWrong(key, fmt::format("a read at {} gave {} bytes that were never its value: {}",
                                      ts, value->size(), Quoted(*value)));
  } else if (version > ts || value.has_value() != (version > Timestamp{})) {
    ledger.NoteWrong(key, fmt::format("a read at {} gave {} with version {}", ts,
                                      value ? "a value" : "nil", version));
  } else if (use == ScanCheck::Use::kAdopt) {
    ledger.Adopt(key, {ts, version, *write});
  } else {
    ledger.Judge(key, ReadClaim{ts, version, *write});
  }
}

Condition ConditionOf(const Write& write, const Op& op) {
  Condition condition{.version = op.version, .read_at = write.read_at};
  if (op.verb == Verb::kInsert) condition.present = false;
  if (op.verb == Verb::kUpdate || op.verb == Verb::kDelete) condition.present = true;
  return condition;
}

void CheckConflict(Ledger& ledger, const Write& write, const std::string& message) {
  const auto* named = std::ranges::find_if(write.ops, [&](const Op& op) {
    return message.find(ledger.dataset().Key(op.key)) != std::string::npos;
  });
  if (named == write.ops.end()) {
    ledger.NoteWrong(write.ops[0].key, "a CONFLICT named none of the write's keys: " + message);
  } else {
    ledger.Judge(named->key, ConflictClaim{write.acknowledged, ConditionOf(write, *named)});
  }
}

Result<Timestamp> OutcomeOf(Ledger& ledger, const Write& write,
                            const Result<std::string_view>& reply) {
  RETURN_IF_ERROR(reply);
  const Result<int64_t> ts = client::ParseInteger(*reply);
  if (ts.ok()) return Timestamp{*ts};
  ledger.NoteWrong(write.ops[0].key, ts.error().message);
  return Error{ErrorCode::kUnknown, ts.error().message};
}

}  // namespace

void CheckLatest(Ledger& ledger, uint64_t key, Timestamp ts, Timestamp acknowledged) {
  if (ts >= acknowledged || ledger.observations().floor()) return;
  ledger.NoteWrong(
      key, fmt::format("LATEST was {}, but a commit at {} was already known", ts, acknowledged));
}

void CheckRead(Ledger& ledger, const Read& read, std::string_view reply) {
  client::ReplyReader reader(reply);
  reader.ExpectArray(2);
  const Timestamp ts{reader.Integer()};
  reader.ExpectArray(1);
  reader.ExpectArray(2);
  const std::optional<std::string_view> value = reader.TextOrNil();
  const Timestamp version{reader.Integer()};
  if (const Status shape = reader.Finish(); !shape.ok()) {
    ledger.NoteWrong(read.key, shape.error().message);
  } else if (read.at && ts != *read.at) {
    ledger.NoteWrong(read.key, fmt::format("a read at {} was answered at {}", *read.at, ts));
  } else {
    if (!read.at) CheckLatest(ledger, read.key, ts, read.acknowledged);
    CheckEntry(ledger, read.key, ts, value, version);
    ledger.observations().NoteRead(ts);
    if (!read.at) ledger.observations().NoteCommit(std::min(version, ts));
  }
}

client::Request BeginWrite(Ledger& ledger, Write& write) {
  write.acknowledged = ledger.observations().acknowledged();
  const bool lone = write.ops.size() == 1;
  client::Request request;
  request.reserve(6 + (3 * write.ops.size()));
  const auto add_option = [&](const char* word, std::optional<Timestamp> ts) {
    if (ts) request.insert(request.end(), {word, fmt::to_string(ts->value)});
  };
  if (!lone) {
    request.emplace_back("COMMIT");
    add_option("READAT", write.read_at);
  }
  for (Op& op : write.ops) {
    request.emplace_back(kVerbs.at(static_cast<size_t>(op.verb)));
    request.push_back(ledger.dataset().Key(op.key));
    if (op.verb == Verb::kCheck) {
      request.push_back(fmt::to_string(op.version.value_or(Timestamp{}).value));
      continue;
    }
    op.write = ledger.Begin(op.key, op.verb == Verb::kDelete);
    if (op.verb != Verb::kDelete) request.push_back(ledger.dataset().Value(op.key, op.write));
  }
  if (lone) {
    add_option("IFVERSION", write.ops[0].version);
    add_option("READAT", write.read_at);
  }
  add_option(write.deadline_word, write.deadline);
  return request;
}

void CheckWrite(Ledger& ledger, const Write& write, const Result<std::string_view>& reply) {
  const Result<Timestamp> outcome = OutcomeOf(ledger, write, reply);
  for (const Op& op : write.ops) {
    if (op.verb != Verb::kCheck) ledger.Settle(op.key, op.write, outcome);
    if (outcome.ok()) ledger.Judge(op.key, CommitClaim{*outcome, ConditionOf(write, op)});
  }
  if (outcome.ok()) ledger.observations().NoteCommit(*outcome);
  if (outcome.Is(ErrorCode::kConflict)) CheckConflict(ledger, write, outcome.error().message);
}

client::ScanOptions ScanCheck::options(size_t page_rows) const {
  const Dataset& dataset = ledger_.dataset();
  return {.from = dataset.Key(next_), .before = dataset.Key(end_), .page_rows = page_rows};
}

void ScanCheck::Check(const client::Page& page) {
  if (page.ts != ts_) {
    ledger_.NoteWrong(next_, fmt::format("a scan at {} got a page at {}", ts_, page.ts));
  }
  for (const client::Row& row : page.rows) {
    const uint64_t key = ledger_.dataset().Number(row.key).value_or(end_);
    if (key < next_ || key >= end_) {
      ledger_.NoteWrong(next_, fmt::format("a scan at {} had reached this key, and then gave {}",
                                           ts_, Quoted(row.key)));
      continue;
    }
    ClaimAbsentUntil(key);
    CheckEntry(ledger_, next_++, ts_, row.value, row.version, use_);
  }
  if (!page.next) ClaimAbsentUntil(end_);
}

void ScanCheck::ClaimAbsentUntil(uint64_t key) {
  for (; next_ < key; ++next_) CheckEntry(ledger_, next_, ts_, std::nullopt, {}, use_);
}

}  // namespace varve::bench
