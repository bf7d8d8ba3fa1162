// Varve's own writes.
#include <array>

#include "server/commands/arguments.h"
#include "server/commands/command.h"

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
});

Result<Op> TakeOperands(OpKind kind, Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string_view key, arguments.Text());
  // One byte too many is enough for the key to be refused, and spares copying a huge one.
  Op op{.kind = kind, .key = std::string(key.substr(0, kMaxKeyBytes + 1))};
  if (kind == OpKind::kCheck) {
    ASSIGN_OR_RETURN(op.if_version, arguments.Stamp());
  } else if (kind != OpKind::kDelete && kind != OpKind::kDel) {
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
  while (!arguments.done()) {
    if (!op.if_version && arguments.Take("ifversion")) {
      ASSIGN_OR_RETURN(op.if_version, arguments.Stamp());
      continue;
    }
    ASSIGN_OR_RETURN(const bool taken, TakeCommitOption(arguments, write.commit));
    if (!taken) return arguments.Unexpected();
  }
  write.commit.ops.push_back(std::move(op));
  return write;
}

Result<Write> PlanCommit(const Request& request) {
  Write write;
  for (Arguments arguments(request, 1); !arguments.done();) {
    ASSIGN_OR_RETURN(const bool taken, TakeCommitOption(arguments, write.commit));
    if (taken) continue;
    ASSIGN_OR_RETURN(write.commit.ops.emplace_back(), TakeOp(arguments));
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
