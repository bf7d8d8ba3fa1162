#include "sim/run/history.h"

namespace varve::sim {
namespace {

double Seconds(WorldTime time) { return std::chrono::duration<double>(time).count(); }

std::string Text(When when) {
  constexpr std::array kNames = {"LATEST", "RECENT"};
  if (when.kind == When::Kind::kAt) return fmt::format("{}", when.ts);
  if (when.kind == When::Kind::kAgo) return fmt::format("-{}us", when.ago.count());
  return kNames.at(static_cast<size_t>(when.kind));
}

std::string Text(const KeyRange& range) {
  const auto bound = [](const std::optional<Bound>& end) {
    return end ? Quoted(end->key) + (end->inclusive ? "=" : "") : "";
  };
  return fmt::format("{}..{} prefix {}", bound(range.lower), bound(range.upper),
                     Quoted(range.prefix));
}

std::string Text(const CommitCall& call) {
  constexpr std::array kNames = {"PUT",   "INSERT", "UPDATE", "DELETE", "DEL",
                                 "CHECK", "INCRBY", "EXPIRE", "REAP"};
  const Commit& commit = call.write->commit;
  std::string text = "COMMIT";
  if (commit.read_at) text += fmt::format(" READAT {}", *commit.read_at);
  if (!commit.token.empty()) text += " TOKEN " + commit.token;
  for (const Op& op : commit.ops) {
    text += fmt::format(" {} {}", kNames.at(static_cast<size_t>(op.kind)), Quoted(op.key));
    if (!op.value.empty()) text += fmt::format(" [{}]", op.value.size());
    if (const Expiry* expiry = ExpiryOf(commit, op)) {
      constexpr std::array kWays = {"NEVER", "KEEP", "AFTER", "AT"};
      text += fmt::format(" {} {} IF {}", kWays.at(static_cast<size_t>(expiry->kind)),
                          expiry->time.count(), expiry->conditions);
    }
    if (op.read_at) text += fmt::format(" WATCHED {}", *op.read_at);
    if (op.if_version) text += fmt::format(" IFVERSION {}", *op.if_version);
  }
  return text;
}

std::string Text(const AdminCall& call) {
  if (const auto* pin = std::get_if<AddPin>(&call.command)) {
    return fmt::format("PIN {} {}us (id {})", pin->ts, pin->lifetime.count(), call.answer.number);
  }
  if (const auto* pin = std::get_if<RenewPin>(&call.command)) {
    return fmt::format("REPIN {} {}us", pin->id, pin->lifetime.count());
  }
  if (const auto* pin = std::get_if<RemovePin>(&call.command)) {
    return fmt::format("UNPIN {}", pin->id);
  }
  if (const auto* move = std::get_if<MoveCursor>(&call.command)) {
    return fmt::format("CURSOR {} {} {}", move->ts ? "SET" : "DEL", move->name,
                       move->ts.value_or(Timestamp{}));
  }
  if (const auto* create = std::get_if<CreateIndex>(&call.command)) {
    return "INDEX CREATE " + create->index.name;
  }
  if (const auto* drop = std::get_if<DropIndex>(&call.command)) return "INDEX DROP " + drop->name;
  const auto& setting = std::get<Configure>(call.command).changes.front();
  return fmt::format("CONFIG SET {} {}us", setting.name, setting.value.count());
}

std::string Text(const GetCall& call) {
  std::string text = "GETAT " + Text(call.when);
  for (const std::string& key : call.keys) text += " " + Quoted(key);
  for (const Entry& entry : call.answer.entries) text += fmt::format(" @{}", entry.version);
  return text;
}

std::string Text(const RangeCall& call) {
  return fmt::format("RANGE {} {}{} LIMIT {} ({} rows, next {})", Text(call.when),
                     Text(call.query.range), call.query.reverse ? " REV" : "", call.query.limit,
                     call.answer.rows.size(), call.answer.next ? Quoted(*call.answer.next) : "nil");
}

std::string Text(const HashCall& call) {
  return fmt::format("DIGEST {} {} ({} rows)", Text(call.when), Text(call.range), call.answer.rows);
}

std::string Text(const HistoryCall& call) {
  std::string text = fmt::format("HISTORY {} LIMIT {}", Quoted(call.key), call.limit);
  for (const HistoryEntry& entry : call.answer) text += fmt::format(" @{}", entry.version);
  return text;
}

std::string Text(const ChangesCall& call) {
  return fmt::format("CHANGES {} {} LIMIT {} BLOCK {}us ({} changes)", call.since,
                     Text(call.query.range), call.query.limit, call.block.count(),
                     call.answer.changes.size());
}

std::string Text(const CursorsCall& call) {
  std::string text = "CURSOR LIST";
  for (const FeedCursor& cursor : call.answer)
    text += fmt::format(" {}@{}", cursor.name, cursor.ts);
  return text;
}

std::string Text(const PinsCall& call) { return fmt::format("PINS ({})", call.answer.size()); }
std::string Text(const CheckpointCall& call) { return fmt::format("CHECKPOINT ({})", call.answer); }
std::string Text(const StepDownCall& call) { return "STEPDOWN " + call.successor; }

}  // namespace

std::optional<When> Operation::when() const {
  return std::visit(
      [](const auto& held) -> std::optional<When> {
        if constexpr (requires { held.when; }) return held.when;
        return std::nullopt;
      },
      call);
}

bool Operation::Unplaced(ErrorCode cause) const {
  return error && error->code == ErrorCode::kLagging &&
         error->message.find(fmt::format("after this read ({})", ErrorWord(cause))) !=
             std::string::npos;
}

std::optional<Timestamp> Operation::ts() const {
  if (!ok()) return std::nullopt;
  return std::visit(
      [](const auto& held) -> std::optional<Timestamp> {
        if constexpr (requires { held.answer.ts; }) return held.answer.ts;
        return std::nullopt;
      },
      call);
}

void History::EndFreezes(const std::string& node, WorldTime now) {
  for (Trouble& trouble : troubles) {
    if (trouble.harm == Harm::kFrozen && trouble.node == node)
      trouble.to = std::min(trouble.to, now);
  }
  for (StoppedClock& freeze : stopped_clocks) {
    if (freeze.node == node) freeze.to = std::min(freeze.to, now);
  }
}

void History::Thaw(const std::string& node, WorldTime now) {
  WorldTime frozen_since = kForever;
  for (const Trouble& trouble : troubles) {
    if (trouble.harm == Harm::kFrozen && trouble.node == node && trouble.to > now) {
      frozen_since = std::min(frozen_since, trouble.from);
    }
  }
  WorldTime stopped_since = now;
  for (const StoppedClock& freeze : stopped_clocks) {
    if (freeze.node == node && freeze.to > now) stopped_since = freeze.from;
  }
  for (Trouble& trouble : troubles) {
    if (trouble.node != node || trouble.to < frozen_since) continue;
    if (trouble.harm == Harm::kStoreFailed || trouble.harm == Harm::kGarbled) {
      trouble.to = now + kLongestRetryPause;
    }
    // It is timed by the clock that stopped.
    if (trouble.harm == Harm::kTaskHeld) trouble.to += now - stopped_since;
  }
  EndFreezes(node, now);
}

void History::Expect(bool holds, const Operation& operation, std::string_view promise) {
  if (!holds) Violate("{}: {}", promise, Describe(operation));
}

std::string Describe(const Operation& operation) {
  return fmt::format("[{:.6f}, {:.6f}] {} connection {}: {} -> {}", Seconds(operation.sent),
                     Seconds(operation.answered), operation.node, operation.connection,
                     std::visit([](const auto& call) { return Text(call); }, operation.call),
                     operation.error ? fmt::format("{}", *operation.error)
                                     : fmt::format("OK {}", operation.ts().value_or(Timestamp{})));
}

}  // namespace varve::sim
