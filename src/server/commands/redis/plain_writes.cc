// Redis's writes. Most become ops that the leader judges. Those whose reply or condition needs the
// old value run in a transaction.
#include <algorithm>
#include <array>

#include <absl/container/flat_hash_set.h>

#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/expiry.h"
#include "server/commands/transactions/transaction.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

constexpr int kReadsThenWrites = kChanges | kTransacts | kQueues;

struct SetOptions {
  OpKind kind = OpKind::kPut;
  std::optional<std::string_view> if_equal;
  bool get = false;
  std::optional<Expiry> expiry;
};

Result<SetOptions> ParseSet(const Request& request) {
  SetOptions options;
  if (request.size() == 3) return options;
  ExpiryOption expiry("keepttl", Expiry::Keep());
  for (Arguments arguments(request, 3); !arguments.done();) {
    if (options.kind != OpKind::kUpdate && !options.if_equal && arguments.Take("nx")) {
      options.kind = OpKind::kInsert;
    } else if (options.kind != OpKind::kInsert && !options.if_equal && arguments.Take("xx")) {
      options.kind = OpKind::kUpdate;
    } else if (options.kind == OpKind::kPut && arguments.Take("ifeq")) {
      if (arguments.done()) return SyntaxError();
      options.if_equal = *arguments.Text();
    } else if (arguments.Take("get")) {
      options.get = true;
    } else {
      ASSIGN_OR_RETURN(const bool taken, expiry.Take(arguments));
      if (!taken) return SyntaxError();
    }
  }
  ASSIGN_OR_RETURN(options.expiry, expiry.Parse("set"));
  return options;
}

Result<Write> PlanSet(const Request& request) {
  ASSIGN_OR_RETURN(const SetOptions options, ParseSet(request));
  return OneOp({options.kind, std::string(request[1]), request.Value(2)}, Answer::kOkOrNil,
               options.expiry);
}

bool Equals(const Entry& entry, std::string_view value) {
  return entry.present() && entry.value.view() == value;
}

// Enough of a value to tell whether it equals this one.
ValueRange PartToCompare(std::string_view value) { return {.size = value.size() + 1}; }

Task<Status> RunReadingSet(Call call) {
  CO_ASSIGN_OR_RETURN(const SetOptions options, ParseSet(call.request));
  const ValueRange part = options.get ? ValueRange{} : PartToCompare(options.if_equal.value_or(""));
  CO_ASSIGN_OR_RETURN(const Entries found,
                      co_await call.transaction->Get(Strings(call.request, 1, 2), part));
  if (options.if_equal) call.transaction->Rely(call.request[1], Reliance::kValue);
  if (options.kind != OpKind::kPut) call.transaction->Rely(call.request[1], Reliance::kPresence);
  const Entry& old = found.entries.front();
  const bool allowed =
      options.if_equal ? Equals(old, *options.if_equal) : Allows(options.kind, old.present());
  if (allowed) {
    CO_RETURN_IF_ERROR(call.transaction->Put(call.request[1], call.request.Value(2),
                                             options.expiry.value_or(Expiry{})));
  }
  if (options.get) {
    AddValue(old, call.reply);
  } else {
    allowed ? call.reply.Ok() : call.reply.Nil();
  }
  co_return kOk;
}

constexpr CommandSpec kReadingSet{"set",  -3, UserRole::kWrite, RunReadingSet, kReadsThenWrites,
                                  kOneKey};

const CommandSpec* RefineSet(const Request& request) {
  const Result<SetOptions> options = ParseSet(request);
  return options.ok() && (options->get || options->if_equal) ? &kReadingSet : nullptr;
}

Result<Write> PlanSetNx(const Request& request) {
  return OneOp({OpKind::kInsert, std::string(request[1]), request.Value(2)}, Answer::kOneOrZero);
}

// One op for each key, or each pair. Of a key's mentions the last counts.
Write ManyOps(const Request& request, OpKind kind, Answer answer) {
  const size_t step = kind == OpKind::kDel ? 1 : 2;
  Write write{.answer = answer};
  absl::flat_hash_set<std::string_view> seen;
  for (size_t end = request.size(); end > 1; end -= step) {
    const std::string_view key = request[end - step];
    if (!seen.insert(key).second) continue;
    write.commit.ops.push_back(
        {kind, std::string(key), step == 2 ? request.Value(end - 1) : Bytes()});
  }
  return write;
}

Result<Write> PlanMset(const Request& request) {
  if (request.size() % 2 == 0) return WrongArity("mset");
  return ManyOps(request, OpKind::kPut, Answer::kOkOrNil);
}

Result<Write> PlanMsetNx(const Request& request) {
  if (request.size() % 2 == 0) return WrongArity("msetnx");
  return ManyOps(request, OpKind::kInsert, Answer::kOneOrZero);
}

Result<Write> PlanDel(const Request& request) {
  return ManyOps(request, OpKind::kDel, Answer::kNumber);
}

Task<Status> RunGetDel(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found,
                      co_await call.transaction->Get(Strings(call.request, 1)));
  CO_RETURN_IF_ERROR(call.transaction->Delete(call.request[1],
                                              /*changes=*/found.entries.front().present()));
  AddValue(found.entries.front(), call.reply);
  co_return kOk;
}

Task<Status> RunDelIfEq(Call call) {
  CO_ASSIGN_OR_RETURN(
      const Entries found,
      co_await call.transaction->Get(Strings(call.request, 1, 2), PartToCompare(call.request[2])));
  call.transaction->Rely(call.request[1], Reliance::kValue);
  const bool equal = Equals(found.entries.front(), call.request[2]);
  if (equal) CO_RETURN_IF_ERROR(call.transaction->Delete(call.request[1]));
  call.reply.Integer(equal ? 1 : 0);
  co_return kOk;
}

template <int kSign>
Result<Write> PlanIncrement(const Request& request) {
  int64_t amount = 1;
  if (request.size() > 2) {
    ASSIGN_OR_RETURN(amount, ParseNumber(request[2]));
  }
  if (kSign < 0 && amount == INT64_MIN) return Invalid("decrement would overflow");
  return OneOp(
      {.kind = OpKind::kIncrement, .key = std::string(request[1]), .delta = kSign * amount},
      Answer::kNumber);
}

constexpr KeyPlaces kEveryOtherKey{1, -1, 2};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"set", -3, UserRole::kWrite, PlanSet, kQueues, kOneKey, RefineSet},
    {"setnx", 3, UserRole::kWrite, PlanSetNx, kQueues, kOneKey},
    {"mset", -3, UserRole::kWrite, PlanMset, kQueues, kEveryOtherKey},
    {"msetnx", -3, UserRole::kWrite, PlanMsetNx, kQueues, kEveryOtherKey},
    {"del", -2, UserRole::kWrite, PlanDel, kQueues, kAllKeys},
    {"unlink", -2, UserRole::kWrite, PlanDel, kQueues, kAllKeys},
    {"getdel", 2, UserRole::kWrite, RunGetDel, kReadsThenWrites, kOneKey},
    {"delifeq", 3, UserRole::kWrite, RunDelIfEq, kReadsThenWrites, kOneKey},
    {"incr", 2, UserRole::kWrite, PlanIncrement<1>, kQueues, kOneKey},
    {"incrby", 3, UserRole::kWrite, PlanIncrement<1>, kQueues, kOneKey},
    {"decr", 2, UserRole::kWrite, PlanIncrement<-1>, kQueues, kOneKey},
    {"decrby", 3, UserRole::kWrite, PlanIncrement<-1>, kQueues, kOneKey},
});

}  // namespace

std::span<const CommandSpec> PlainWriteCommands() { return kCommands; }

}  // namespace varve::resp
