// Redis's commands that set, change and show when a key expires.
#include <algorithm>
#include <array>

#include "server/commands/command.h"
#include "server/commands/expiry.h"
#include "server/commands/transactions/transaction.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

template <const TimeForm& kForm>
Result<Write> PlanSetEx(const Request& request) {
  ASSIGN_OR_RETURN(const Expiry expiry,
                   ParseTimeOfWrite(kForm, request[2], kForm.unit == 1s ? "setex" : "psetex"));
  return OneOp({OpKind::kPut, std::string(request[1]), request.Value(3)}, Answer::kOkOrNil, expiry);
}

Result<uint8_t> ParseConditions(const Request& request) {
  uint8_t conditions = 0;
  for (Arguments arguments(request, 3); !arguments.done();) {
    if (arguments.Take("nx")) {
      conditions |= Expiry::kIfNone;
    } else if (arguments.Take("xx")) {
      conditions |= Expiry::kIfSet;
    } else if (arguments.Take("gt")) {
      conditions |= Expiry::kIfLater;
    } else if (arguments.Take("lt")) {
      conditions |= Expiry::kIfSooner;
    } else {
      return Invalid("Unsupported option {}", Quoted(*arguments.Text()));
    }
  }
  if ((conditions & Expiry::kIfNone) != 0 && conditions != Expiry::kIfNone) {
    return Invalid("NX and XX, GT or LT options at the same time are not compatible");
  }
  if ((conditions & Expiry::kIfLater) != 0 && (conditions & Expiry::kIfSooner) != 0) {
    return Invalid("GT and LT options at the same time are not compatible");
  }
  return conditions;
}

template <const TimeForm& kForm>
Result<Write> PlanExpire(const Request& request) {
  ASSIGN_OR_RETURN(const uint8_t conditions, ParseConditions(request));
  ASSIGN_OR_RETURN(Expiry expiry, ParseTime(kForm, request[2], kForm.command));
  expiry.conditions = conditions;
  return OneOp({OpKind::kExpire, std::string(request[1])}, Answer::kNumber, expiry);
}

Result<Write> PlanPersist(const Request& request) {
  return OneOp({OpKind::kExpire, std::string(request[1])}, Answer::kNumber, NoMoreExpiry());
}

Task<Status> RunGetEx(Call call) {
  ExpiryOption option("persist", NoMoreExpiry());
  for (Arguments arguments(call.request, 2); !arguments.done();) {
    CO_ASSIGN_OR_RETURN(const bool taken, option.Take(arguments));
    if (!taken) co_return SyntaxError();
  }
  CO_ASSIGN_OR_RETURN(const Entries found,
                      co_await call.transaction->Get(Strings(call.request, 1, 2)));
  const Entry& old = found.entries.front();
  const Result<std::optional<Expiry>> expiry = option.Parse("getex");
  // Redis looks at the time only if the key is present.
  if (old.present()) CO_RETURN_IF_ERROR(expiry);
  if (const std::optional<Expiry> asked = expiry.ok() ? *expiry : std::nullopt) {
    CO_RETURN_IF_ERROR(call.transaction->ChangeExpiry(call.request[1], old, *asked));
  }
  AddValue(old, call.reply);
  co_return kOk;
}

// An idle cluster's newest timestamp is up to a heartbeat old, so time is counted from the clock.
Status PlanExpiryRead(const Call& call, Read& read) {
  read.query = Read::OfKeys{{.size = 0}};
  read.clock =
      call.transaction != nullptr ? call.transaction->now() : call.client.session.EstimateClock();
  return PlanKeys(call.request, 1, read);
}

template <const TimeForm& kForm>
void TellExpiry(const Read& read, Reply& reply) {
  const Entry& entry = read.found.entries.front();
  if (!entry.present()) return reply.Integer(-2);
  if (entry.expires_ts == Timestamp{}) return reply.Integer(-1);
  using std::chrono::milliseconds;
  const Duration left = std::max(entry.expires_ts - std::max(read.clock, read.found.ts), 1us);
  const milliseconds time = kForm.kind == Expiry::Kind::kAfter
                                ? std::chrono::ceil<milliseconds>(left)
                                : std::chrono::floor<milliseconds>(entry.expires_ts - Timestamp{});
  reply.Integer((time + kForm.unit / 2) / kForm.unit);
}

constexpr UserRole kRead = UserRole::kRead;
constexpr UserRole kWrite = UserRole::kWrite;

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"setex", 4, kWrite, PlanSetEx<kInSeconds>, kQueues, kOneKey},
    {"psetex", 4, kWrite, PlanSetEx<kInMillis>, kQueues, kOneKey},
    {"getex", -2, kWrite, RunGetEx, kChanges | kTransacts | kQueues, kOneKey},
    {"expire", -3, kWrite, PlanExpire<kInSeconds>, kQueues, kOneKey},
    {"pexpire", -3, kWrite, PlanExpire<kInMillis>, kQueues, kOneKey},
    {"expireat", -3, kWrite, PlanExpire<kAtSecond>, kQueues, kOneKey},
    {"pexpireat", -3, kWrite, PlanExpire<kAtMilli>, kQueues, kOneKey},
    {"persist", 2, kWrite, PlanPersist, kQueues, kOneKey},
    {"ttl", 2, kRead, Reader{PlanExpiryRead, TellExpiry<kInSeconds>}, kQueues, kOneKey},
    {"pttl", 2, kRead, Reader{PlanExpiryRead, TellExpiry<kInMillis>}, kQueues, kOneKey},
    {"expiretime", 2, kRead, Reader{PlanExpiryRead, TellExpiry<kAtSecond>}, kQueues, kOneKey},
    {"pexpiretime", 2, kRead, Reader{PlanExpiryRead, TellExpiry<kAtMilli>}, kQueues, kOneKey},
});

}  // namespace

std::span<const CommandSpec> LifetimeCommands() { return kCommands; }

}  // namespace varve::resp
