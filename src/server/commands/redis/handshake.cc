// The commands with which Redis clients set up and test a connection.
#include <algorithm>
#include <array>

#include "net/login.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/redis/inspection.h"

namespace varve::resp {
namespace {

constexpr size_t kMaxNameBytes = 256;

// Replies only if it fails.
bool LogInAs(std::optional<Accounts::Grant> grant, const Call& call) {
  if (!grant) {
    call.reply.Fail("WRONGPASS invalid username-password pair or user is disabled.");
    return false;
  }
  call.client.login.Begin(*std::move(grant));
  return true;
}

bool LogIn(const Call& call, std::string_view user, std::string_view password) {
  return LogInAs(call.client.service.options.accounts->CheckPassword(user, password), call);
}

Status RunLogin(Call call) {
  const Request& request = call.request;
  Client& client = call.client;
  const Accounts& accounts = *client.service.options.accounts;
  if (request.size() != 1 && request.size() != 4 && request.size() != 5) return WrongArity("login");
  if (accounts.open()) return Invalid("a password was given, but this node has none");
  if (request.size() == 1) {
    client.challenge = NewChallenge();
    call.reply.Bulk(client.challenge);
    return kOk;
  }
  const LoginTerms terms{std::exchange(client.challenge, {}), std::string(request[1]),
                         std::string(request[2]),
                         request.size() == 5 ? std::string(request[4]) : ""};
  if (terms.node_challenge.empty()) return Invalid("send LOGIN alone first, for a challenge");
  std::string password;
  const auto grant =
      accounts.Prove(terms.user.empty() ? kDefaultUser : terms.user, [&](std::string_view known) {
        password = known;
        return SameSecret(request[3], terms.ClientProof(known));
      });
  const std::string& own = client.service.node.self().client_address;
  if (grant && !terms.address.empty() && terms.address != own) {
    return MakeError(ErrorCode::kUnavailable,
                     "this is not the node that advertises {}, but {} (proof {})",
                     Quoted(terms.address), own, terms.ReferralProof(password, own));
  }
  if (LogInAs(grant, call)) call.reply.Bulk(terms.NodeProof(password));
  return kOk;
}

Status RunAuth(Call call) {
  const Request& request = call.request;
  if (request.size() > 3) return SyntaxError();
  if (request.size() == 2 && call.client.service.options.accounts->open()) {
    return Invalid(
        "AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  const std::string_view user = request.size() == 3 ? request[1] : kDefaultUser;
  if (LogIn(call, user, request[request.size() - 1])) call.reply.Ok();
  return kOk;
}

// The name's guards hold from now on, even if the client is never given it.
Status AskForName(Client& client, std::string_view name) {
  client.refused_name = name.substr(name.size() - std::min(name.size(), kMaxNameBytes));
  if (name.size() > kMaxNameBytes) return Invalid("a name may have {} bytes", kMaxNameBytes);
  if (std::ranges::all_of(name, [](char byte) { return byte > ' ' && byte <= '~'; })) return kOk;
  return Invalid("Client names cannot contain spaces, newlines or special characters.");
}

void Rename(Client& client, std::string_view name) {
  client.name = name;
  client.refused_name.clear();
}

struct HelloOptions {
  std::optional<std::string_view> user;
  std::string_view password;
  std::optional<std::string_view> name;
};

Result<HelloOptions> ParseHelloOptions(const Request& request, Client& client) {
  HelloOptions options;
  for (Arguments arguments(request, std::min<size_t>(2, request.size())); !arguments.done();) {
    if (arguments.left() >= 3 && arguments.Take("auth")) {
      options.user = *arguments.Text();
      options.password = *arguments.Text();
    } else if (arguments.left() >= 2 && arguments.Take("setname")) {
      options.name = *arguments.Text();
      RETURN_IF_ERROR(AskForName(client, *options.name));
    } else {
      return Invalid("Syntax error in HELLO option");  // The option may be a misplaced password.
    }
  }
  return options;
}

void DescribeServer(const Client& client, Reply& reply) {
  const auto text = [&](std::string_view name, std::string_view value) {
    reply.Bulk(name);
    reply.Bulk(value);
  };
  reply.Map(7);
  text("server", "varve");
  text("version", kRedisVersion);
  reply.Bulk("proto");
  reply.Integer(static_cast<int>(reply.protocol()));
  reply.Bulk("id");
  reply.Integer(client.id);
  text("mode", "standalone");
  text("role", "master");
  reply.Bulk("modules");
  reply.Array(0);
}

Status RunHello(Call call) {
  std::optional<int64_t> version = static_cast<int>(call.reply.protocol());
  if (call.request.size() > 1) version = ParseInteger(call.request[1]);
  if (!version) return Invalid("Protocol version is not an integer or out of range");
  if (*version != 2 && *version != 3) {
    call.reply.Fail("NOPROTO unsupported protocol version");
    return kOk;
  }
  ASSIGN_OR_RETURN(const HelloOptions options, ParseHelloOptions(call.request, call.client));
  if (options.user && !LogIn(call, *options.user, options.password)) return kOk;
  if (call.client.needs_login()) {
    call.reply.Fail("NOAUTH log in first, or send HELLO <proto> AUTH default <password>");
    return kOk;
  }
  if (options.name) Rename(call.client, *options.name);
  call.reply.set_protocol(static_cast<Protocol>(*version));
  DescribeServer(call.client, call.reply);
  return kOk;
}

Status RunEcho(Call call) {
  call.reply.Bulk(call.request.Value(1));
  return kOk;
}

Status RunPing(Call call) {
  if (call.request.size() > 2) return WrongArity("ping");
  if (call.request.size() == 2) return RunEcho(call);
  call.reply.Simple("PONG");
  return kOk;
}

Status CheckDatabase(const Request& request) {
  ASSIGN_OR_RETURN(const int64_t database, ParseNumber(request[1]));
  if (database == 0) return kOk;
  return Invalid("DB index is out of range");
}

Status RunSelect(Call call) {
  const Status exists = CheckDatabase(call.request);
  call.client.wants_other_database = !exists.ok();
  RETURN_IF_ERROR(exists);
  call.reply.Ok();
  return kOk;
}

template <bool Client::* kField, bool kValue>
Status SetFlag(Call call) {
  call.client.*kField = kValue;
  call.reply.Ok();
  return kOk;
}

Status RunReset(Call call) {
  Client& client = call.client;
  client.multi.reset();
  client.watches = {};
  Rename(client, "");
  client.read_only = false;
  client.wants_other_database = false;
  client.login.End();
  call.reply.set_protocol(Protocol::kResp2);
  call.reply.Simple("RESET");
  return kOk;
}

Status RunClient(Call call) {
  Arguments arguments(call.request, 1);
  const std::string& name = call.client.name;
  if (arguments.left() == 1 && arguments.Take("id")) {
    call.reply.Integer(call.client.id);
  } else if (arguments.left() == 1 && arguments.Take("getname")) {
    name.empty() ? call.reply.Nil() : call.reply.Bulk(name);
  } else if (arguments.left() == 2 && arguments.Take("setname")) {
    const std::string_view wanted = call.request[2];
    RETURN_IF_ERROR(AskForName(call.client, wanted));
    Rename(call.client, wanted);
    call.reply.Ok();
  } else if (arguments.left() == 3 && arguments.Take("setinfo")) {
    call.reply.Ok();
  } else {
    return Invalid(
        "unknown subcommand {} or wrong number of arguments: CLIENT has ID, GETNAME, SETNAME, "
        "SETINFO, LIST and KILL",
        Quoted(call.request[1]));
  }
  return kOk;
}

void DescribeCommand(const CommandSpec* spec, Reply& reply) {
  if (spec == nullptr) return reply.Nil();
  reply.Array(7);
  reply.Bulk(spec->name);
  reply.Integer(spec->arity);
  reply.Array(1);
  reply.Simple(spec->changes() ? "write" : "readonly");
  for (const int place : {spec->keys.first, spec->keys.last, spec->keys.step}) reply.Integer(place);
  reply.Array(0);  // Its categories for access control.
}

Status CheckSubcommand(const Request& request) {
  if (request.size() == 1 || IsWord(request[1], "info") ||
      (request.size() == 2 && IsWord(request[1], "count"))) {
    return kOk;
  }
  return Invalid("unknown subcommand {}: COMMAND has COUNT and INFO", Quoted(request[1]));
}

Status RunCommand(Call call) {
  RETURN_IF_ERROR(CheckSubcommand(call.request));
  Arguments arguments(call.request, 1);
  if (arguments.Take("count")) {
    call.reply.Integer(std::ssize(AllCommands()));
    return kOk;
  }
  std::ignore = arguments.Take("info");
  std::vector<const CommandSpec*> specs;
  if (arguments.done()) specs = AllCommands();
  while (!arguments.done()) specs.push_back(FindCommand(*arguments.Text()));
  call.reply.Array(specs.size());
  for (const CommandSpec* spec : specs) DescribeCommand(spec, call.reply);
  return kOk;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"auth", -2, UserRole::kNone, RunAuth, kBeforeLogin | kKeyless},
    {"login", -1, UserRole::kNone, RunLogin, kBeforeLogin | kKeyless},
    {"hello", -1, UserRole::kNone, RunHello, kBeforeLogin | kKeyless},
    {"quit", -1, UserRole::kNone, SetFlag<&Client::quitting, true>,
     kSkipsQueue | kBeforeLogin | kKeyless},
    {"reset", 1, UserRole::kNone, RunReset, kSkipsQueue | kBeforeLogin | kKeyless},
    {"ping", -1, UserRole::kRead, RunPing, kQueues | kKeyless},
    {"echo", 2, UserRole::kRead, RunEcho, kQueues | kKeyless},
    {"select", 2, UserRole::kRead, RunSelect, kQueues | kKeyless, {}, nullptr, CheckDatabase},
    {"readonly", 1, UserRole::kRead, SetFlag<&Client::read_only, true>, kKeyless},
    {"readwrite", 1, UserRole::kRead, SetFlag<&Client::read_only, false>, kKeyless},
    {"client", -2, UserRole::kRead, RunClient, kKeyless, {}, RefineClient},
    {"command", -1, UserRole::kRead, RunCommand, kQueues | kKeyless, {}, nullptr, CheckSubcommand},
});

}  // namespace

std::span<const CommandSpec> ConnectionCommands() { return kCommands; }

}  // namespace varve::resp
