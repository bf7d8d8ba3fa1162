// How a command is declared and called. Each group of commands has a file, which ends in its table.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "server/commands/client.h"

namespace varve::resp {

class Transaction;

// One run of a command. A handler that fails must have added nothing to `reply`.
struct Call {
  Client& client;
  const Request& request;
  Reply& reply;
  When when;
  Transaction* transaction = nullptr;
};

// How a write's verdict is told.
enum class Answer : uint8_t {
  kTimestamp,  // The commit's timestamp, or CONFLICT.
  kOkOrNil,
  kOneOrZero,
  kNumber,  // Receipt::number.
};

// A write that needs no read first, so that it can overlap with those around it.
struct Write {
  Commit commit;
  Answer answer = Answer::kTimestamp;
};

void Tell(Answer answer, const Result<Receipt>& verdict, Reply& reply);

// A command that only reads, so that it can overlap with those around it.
struct Reader {
  using Teller = void (*)(const Read& read, Reply& reply);
  // For a reply that may take long to encode.
  using SlowTeller = Task<> (*)(const Read& read, Call call);

  // Says what to read. The read's `when` starts as the call's, and its keys may lie in the request.
  Status (*plan)(const Call& call, Read& read);
  std::variant<Teller, SlowTeller> tell;
  // For a request that cannot be planned without a wait: the spec to run instead, or null.
  const CommandSpec* (*divert)(const Client& client, const Request& request) = nullptr;
};

using Immediate = Status (*)(Call call);
using Waiting = Task<Status> (*)(Call call);
using Planner = Result<Write> (*)(const Request& request);

enum CommandFlag : uint16_t {
  kChanges = 1 << 0,     // It may change the cluster. Planners always do, and need not say so.
  kTransacts = 1 << 1,   // It reads and then writes, so it always runs in a transaction.
  kQueues = 1 << 2,      // It may come between MULTI and EXEC.
  kSkipsQueue = 1 << 3,  // It runs at once, even after MULTI.
  kTakesToken = 1 << 4,
  kReadsRows = 1 << 5,  // Readers, and commands that name keys, need not say so.
  // A user with prefixes may run Readers, Planners and commands with KeyPlaces, whose keys the
  // interpreter checks. It is refused any other command that has neither of these two flags.
  kKeyless = 1 << 6,         // It shows no key, and affects nothing of another user's.
  kChecksPrefixes = 1 << 7,  // Its handler checks all that it shows or affects, with User's checks.
  kBeforeLogin = 1 << 8,     // It needs no password, and may carry one.
  kBlocks = 1 << 9,          // Its client chooses its wait, so it is never logged as slow.
};

// Which arguments are keys, as Redis's COMMAND tells it. A `last` of -1 is the last argument.
struct KeyPlaces {
  template <typename Function>
  void ForEach(const Request& request, Function visit) const {
    if (step == 0) return;
    const size_t end = last < 0 ? request.size() : last + 1;
    for (size_t i = first; i < end; i += step) visit(request[i]);
  }

  int first = 0;
  int last = 0;
  int step = 0;
};

inline constexpr KeyPlaces kOneKey{1, 1, 1};
inline constexpr KeyPlaces kAllKeys{1, -1, 1};

struct CommandSpec {
  bool Has(CommandFlag flag) const { return (flags & flag) != 0; }
  bool changes() const { return Has(kChanges) || std::holds_alternative<Planner>(handler); }
  bool uses_data() const {
    return changes() || Has(kReadsRows) || keys.step != 0 ||
           std::holds_alternative<Reader>(handler);
  }

  std::string_view name;
  int arity = 0;  // The number of words, the name included. -n means n or more.
  UserRole role;  // The least that may run it.
  std::variant<Immediate, Waiting, Planner, Reader> handler;
  int flags = 0;
  KeyPlaces keys;
  // For a command whose options change its nature: the spec to use instead, or null.
  const CommandSpec* (*refine)(const Request& request) = nullptr;
  // Refuses the forms that Redis would run and Varve cannot. A transaction asks before it queues
  // one, since an error at EXEC would leave its other commands to apply.
  Status (*check_supported)(const Request& request) = nullptr;
};

std::span<const CommandSpec> ReadCommands();
std::span<const CommandSpec> WriteCommands();
std::span<const CommandSpec> AdminCommands();
std::span<const CommandSpec> FeedCommands();
std::span<const CommandSpec> IndexCommands();
std::span<const CommandSpec> PlainReadCommands();
std::span<const CommandSpec> PlainWriteCommands();
std::span<const CommandSpec> LifetimeCommands();
std::span<const CommandSpec> MultiCommands();
std::span<const CommandSpec> ConnectionCommands();
std::span<const CommandSpec> InspectionCommands();

// In order of name.
const std::vector<const CommandSpec*>& AllCommands();
// Null if there is none of that name.
const CommandSpec* FindCommand(std::string_view name);
// The request's command, once its arity and its keys have been checked.
Result<const CommandSpec*> Recognize(const Request& request);

}  // namespace varve::resp
