// Varve's own writes.
#include <algorithm>
#include <array>

#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/expiry.h"

namespace varve::resp {
namespace {

struct OpName {
  std::string_view name;
  OpKind kind;
};

constexpr auto kOpNames = std::to_array<OpName>({
    {"put", OpKind::kPut},
    {"insert", OpKind::kInsert},
    {"update", OpKind::kUpdate},
    {"delete", OpKind::kDelete},
    {"del", OpKind::kDel},
    {"check", OpKind::kCheck},
    {"incrby", OpKind::kIncrement},
});

std::string_view NameOf(OpKind kind) {
  return std::ranges::find(kOpNames, kind, &OpName::kind)->name;
}

Result<Op> TakeOperands(OpKind kind, Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string_view key, arguments.Text());
  // One byte too many is enough for the key to be refused, and spares copying a huge one.
  Op op{.kind = kind, .key = std::string(key.substr(0, kMaxKeyBytes + 1))};
  if (kind == OpKind::kCheck) {
    ASSIGN_OR_RETURN(op.if_version, arguments.Stamp());
  } else if (kind == OpKind::kIncrement) {
    ASSIGN_OR_RETURN(op.delta, arguments.Number());
  } else if (kind != OpKind::kDelete && kind != OpKind::kDel && kind != OpKind::kExpire) {
    ASSIGN_OR_RETURN(op.value, arguments.Value());
  }
  return op;
}

Result<Op> TakeOp(Arguments& arguments) {
  for (const auto& [name, kind] : kOpNames) {
    if (arguments.Take(name)) return TakeOperands(kind, arguments);
  }
  return arguments.Unexpected();
}

bool TakesExpiry(const Op& op) {
  return op.kind == OpKind::kPut || op.kind == OpKind::kInsert || op.kind == OpKind::kUpdate ||
         op.kind == OpKind::kIncrement;
}

// Whether the next arguments were an op that changes only an expiry. Its key must be present.
Result<bool> TakeExpiryOp(Arguments& arguments, Commit& commit) {
  const auto is_next = [&](const TimeForm* form) { return arguments.Take(form->command); };
  const auto* const form = std::ranges::find_if(kRedisTimeForms, is_next);
  const bool has_time = form != kRedisTimeForms.end();
  if (!has_time && !arguments.Take("persist")) return false;
  ASSIGN_OR_RETURN(Op op, TakeOperands(OpKind::kExpire, arguments));
  op.if_version = kAnyVersion;
  Expiry expiry = NoMoreExpiry();
  if (has_time) {
    ASSIGN_OR_RETURN(const std::string_view time, arguments.Text());
    ASSIGN_OR_RETURN(expiry, ParseTime(**form, time, "commit"));
  }
  AddOp(commit, std::move(op), expiry);
  return true;
}

// Whether the next arguments were READAT, a deadline or TOKEN.
Result<bool> TakeCommitOption(Arguments& arguments, Commit& commit) {
  if (!commit.read_at && arguments.Take("readat")) {
    ASSIGN_OR_RETURN(commit.read_at, arguments.Stamp());
    return true;
  }
  if (!commit.not_after) {
    ASSIGN_OR_RETURN(const Deadline deadline, arguments.TakeDeadline());
    AddDeadline(commit, deadline);
    if (deadline.ts) return true;
  }
  if (!commit.token.empty() || !arguments.Take("token")) return false;
  ASSIGN_OR_RETURN(commit.token, arguments.Token());
  return true;
}

// A one-key write is spelled like an op, with options after it.
Result<Write> PlanOneKey(const Request& request) {
  Arguments arguments(request, 0);
  Write write;
  ASSIGN_OR_RETURN(Op op, TakeOp(arguments));
  std::optional<Expiry> expiry;
  while (!arguments.done()) {
    if (!op.if_version && arguments.Take("ifversion")) {
      ASSIGN_OR_RETURN(op.if_version, arguments.Stamp());
      continue;
    }
    ASSIGN_OR_RETURN(const bool taken, TakeCommitOption(arguments, write.commit));
    if (taken) continue;
    if (expiry || !TakesExpiry(op)) return arguments.Unexpected();
    ASSIGN_OR_RETURN(expiry, TakeExpiry(arguments, NameOf(op.kind)));
    if (!expiry) return arguments.Unexpected();
  }
  AddOp(write.commit, std::move(op), expiry);
  return write;
}

Result<Write> PlanCommit(const Request& request) {
  Write write;
  for (Arguments arguments(request, 1); !arguments.done();) {
    ASSIGN_OR_RETURN(const bool taken, TakeCommitOption(arguments, write.commit));
    if (taken) continue;
    ASSIGN_OR_RETURN(const bool changes_expiry, TakeExpiryOp(arguments, write.commit));
    if (changes_expiry) continue;
    ASSIGN_OR_RETURN(Op op, TakeOp(arguments));
    std::optional<Expiry> expiry;
    if (TakesExpiry(op)) {
      ASSIGN_OR_RETURN(expiry, TakeExpiry(arguments, "commit"));
    }
    AddOp(write.commit, std::move(op), expiry);
  }
  if (write.commit.ops.empty()) return Invalid("a commit needs at least one op");
  return write;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"put", -3, UserRole::kWrite, PlanOneKey, kTakesToken, kOneKey},
    {"insert", -3, UserRole::kWrite, PlanOneKey, kTakesToken, kOneKey},
    {"update", -3, UserRole::kWrite, PlanOneKey, kTakesToken, kOneKey},
    {"delete", -2, UserRole::kWrite, PlanOneKey, kTakesToken, kOneKey},
    {"commit", -3, UserRole::kWrite, PlanCommit, kTakesToken},
});

}  // namespace

std::span<const CommandSpec> WriteCommands() { return kCommands; }

}  // namespace varve::resp
