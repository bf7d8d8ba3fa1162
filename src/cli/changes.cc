// `changes`: the change feed, as JSON Lines.
#include "client/changes.h"

#include <algorithm>
#include <memory>

#include "admin/transfer/json_lines.h"
#include "admin/transfer/output.h"
#include "base/logging.h"
#include "cli/client_options.h"
#include "cli/subcommands.h"
#include "net/event_loop.h"

namespace varve {
namespace {

constexpr std::string_view kPageChanges = "16000";
// A cursor moves this often, since each move is a write of the cluster's whole state.
constexpr Duration kSaveInterval = 1s;

struct Options {
  ClientOptions cluster;
  std::string since;
  std::string cursor;
  std::string prefix;
  bool follow = false;
  bool keys_only = false;
  bool with_old = false;
  bool quiet = false;
};

client::Request MakeRequest(const Options& options, const std::string& since, bool block) {
  client::Request request = {"CHANGES", since, "LIMIT", std::string(kPageChanges)};
  if (!options.prefix.empty()) request.insert(request.end(), {"PREFIX", options.prefix});
  if (options.keys_only) request.emplace_back("KEYSONLY");
  if (options.with_old) request.emplace_back("WITHOLD");
  if (block) request.insert(request.end(), {"BLOCK", fmt::to_string(kSaveInterval / 1ms)});
  return request;
}

Task<Status> SaveCursor(client::Client& client, const std::string& name, Timestamp ts) {
  CO_RETURN_IF_ERROR(co_await client.Call({"CURSOR", "SET", name, fmt::to_string(ts.value)}));
  co_return kOk;
}

// A cursor that is new starts at the present.
Task<Result<std::string>> FindStart(client::Client& client, const Options& options, Timestamp now) {
  if (!options.since.empty()) co_return options.since;
  if (!options.cursor.empty()) {
    CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"CURSOR", "LIST"}));
    CO_ASSIGN_OR_RETURN(const auto cursors, client::ParseCursors(reply.view()));
    const auto cursor = std::ranges::find(cursors, options.cursor, &client::CursorPlace::name);
    if (cursor != cursors.end()) co_return fmt::to_string(cursor->ts.value);
    CO_RETURN_IF_ERROR(co_await SaveCursor(client, options.cursor, now));
  }
  co_return fmt::to_string(now.value);
}

Task<Status> PrintChanges(Options options) {
  if (options.since.empty() && options.cursor.empty() && !options.follow) {
    co_return Error{ErrorCode::kInvalid, "give --since, --cursor or --follow"};
  }
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  CO_ASSIGN_OR_RETURN(transfer::Output output, transfer::Output::Open("-"));
  CO_RETURN_IF_ERROR(co_await client.Discover());
  CO_ASSIGN_OR_RETURN(const int64_t now, co_await client.CallForInteger({"NOW"}));
  CO_ASSIGN_OR_RETURN(std::string since, co_await FindStart(client, options, {now}));

  Instant saved_at = Now();
  std::string lines;
  for (bool caught_up = false; options.follow || !caught_up;) {
    CO_ASSIGN_OR_RETURN(Bytes reply, co_await client.Call(MakeRequest(options, since, caught_up)));
    CO_ASSIGN_OR_RETURN(const client::Changes page,
                        client::ParseChanges(std::move(reply), options.with_old));
    lines.clear();
    for (const client::Change& change : page.changes) {
      transfer::AppendJsonChange(lines, change, options.with_old);
    }
    CO_RETURN_IF_ERROR(output.Write(lines));
    // The cursor stays before what nobody has read.
    if (output.closed()) co_return kOk;
    since = fmt::to_string(page.until.value);
    caught_up = page.until.value >= now;
    const bool is_last = caught_up && !options.follow;
    if (!options.cursor.empty() && (is_last || Elapsed(saved_at, Now()) >= kSaveInterval)) {
      CO_RETURN_IF_ERROR(co_await SaveCursor(client, options.cursor, page.until));
      saved_at = Now();
    }
  }
  if (!options.quiet) PrintLine(stderr, fmt::format("That is all up to timestamp {}.", since));
  co_return kOk;
}

}  // namespace

Action DefineChanges(CLI::App& command) {
  auto options = std::make_shared<Options>();
  AddClientOptions(command, options->cluster);
  CLI::Option* since =
      command.add_option("--since", options->since, "Start after a timestamp, a date or -30s")
          ->type_name("WHEN");
  command.add_option("--cursor", options->cursor, "Start at this cursor, and move it along")
      ->type_name("NAME")
      ->excludes(since);
  command.add_option("--prefix", options->prefix, "Only keys that start with this")
      ->type_name("KEY");
  command.add_flag("--follow,-f", options->follow, "Go on printing changes as they come");
  command.add_flag("--keys-only", options->keys_only, "Print every value as empty");
  command.add_flag("--with-old", options->with_old, "Print the value before each change too");
  command.add_flag("--quiet,-q", options->quiet, "Do not say where the changes end");
  return [options] { return RunTask(PrintChanges(*options)); };
}

}  // namespace varve
