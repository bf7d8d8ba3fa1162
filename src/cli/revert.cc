// `revert`: undoes the writes of a span of time.
#include "admin/revert/revert.h"

#include <iostream>
#include <memory>

#include <absl/strings/ascii.h>

#include "admin/transfer/json_lines.h"
#include "base/logging.h"
#include "cli/client_options.h"
#include "cli/subcommands.h"
#include "client/pin.h"
#include "client/progress_bar.h"
#include "layers/check_format.h"
#include "net/event_loop.h"

namespace varve {
namespace {

using client::FormatCount;

struct Options {
  ClientOptions cluster;
  std::string to;
  std::string until = "LATEST";
  std::vector<std::string> prefixes;
  bool dry_run = false;
  bool yes = false;
};

void PrintLeft(const client::Change& change) {
  std::string line;
  transfer::AppendJsonChange(line, change, /*with_old=*/true);
  Print(stdout, line);
}

void PrintCounts(const RevertCounts& counts, bool written) {
  PrintLine(stderr, fmt::format("{} keys were written in that span: {} {}, {} {}, {} already as "
                                "they were, and {} left alone since they were written again.",
                                FormatCount(counts.keys()), FormatCount(counts.put),
                                written ? "put back" : "to put back", FormatCount(counts.deleted),
                                written ? "deleted" : "to delete", FormatCount(counts.unchanged),
                                FormatCount(counts.left)));
}

// It reads on another thread, so that the pin is renewed meanwhile.
Task<bool> Confirm() {
  Print(stderr, "Undo them? [y/N] ");
  EventLoop reader;
  reader.Start("reader");
  const Promise<std::string> typed;
  reader.Post([typed] {
    std::string line;
    std::getline(std::cin, line);
    typed.Set(absl::AsciiStrToLower(absl::StripAsciiWhitespace(line)));
  });
  const std::string answer = co_await typed.future();
  co_return answer == "y" || answer == "yes";
}

// A cursor keeps the history for a second run, long after this one's pin has gone.
Task<Status> Write(client::Client& client, Reverter& reverter, Timestamp to, Timestamp until) {
  const std::string cursor = client::OwnCursorName(client, fmt::format("revert-{}", to));
  const Status held = co_await client::SetCursor(client, cursor, to);
  // A user with prefixes may have no cursor of that name, and then has only the retention.
  const bool has_cursor = !held.Is(ErrorCode::kNoPerm);
  if (has_cursor) CO_RETURN_IF_ERROR(held);
  const Status written = co_await reverter.Pass(/*writes=*/true, PrintLeft);
  const uint64_t changed = reverter.counts().put + reverter.counts().deleted;
  if (!written.ok() && (changed > 0 || !written.Is(ErrorCode::kNoPerm))) {
    co_return MakeError(written.error().code,
                        "{}\nIt has undone {} keys, and perhaps a few more. To finish, run it "
                        "again with --to {} --until {}",
                        written.error().message, FormatCount(changed), to, until);
  }
  if (written.ok()) PrintCounts(reverter.counts(), /*written=*/true);
  if (!has_cursor) co_return written;
  if (const Result<Bytes> gone = co_await client.Call({"CURSOR", "DEL", cursor}); !gone.ok()) {
    PrintLine(stderr, fmt::format("Delete the cursor {}, which stays: {}", cursor, gone.error()));
  }
  co_return written;
}

Task<Result<Timestamp>> Resolve(client::Client& client, std::string when) {
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take(std::move(when)));
  std::ignore = co_await pin.Release();  // If this fails, the pin soon expires.
  co_return ts;
}

Task<Status> RevertPinned(client::Client& client, Options options, Timestamp to) {
  CO_ASSIGN_OR_RETURN(const Timestamp until, co_await Resolve(client, options.until));
  if (until < to) {
    co_return MakeError(ErrorCode::kInvalid, "--until is timestamp {}, which is before --to at {}",
                        until, to);
  }
  PrintLine(stderr, fmt::format("The span is --to {} --until {}", to, until));
  Reverter reverter(client, to, until, options.prefixes);
  if (options.dry_run || !options.yes) {
    CO_RETURN_IF_ERROR(
        co_await reverter.Pass(/*writes=*/false, options.dry_run ? PrintLeft : nullptr));
    const RevertCounts& counts = reverter.counts();
    PrintCounts(counts, /*written=*/false);
    if (options.dry_run) co_return kOk;
    const bool agreed = counts.put + counts.deleted == 0 || co_await Confirm();
    if (!agreed) {
      co_return Error{ErrorCode::kInvalid, "nothing was changed. Answer yes, or give --yes"};
    }
  }
  co_return co_await Write(client, reverter, to, until);
}

Task<Status> Revert(Options options) {
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  CO_RETURN_IF_ERROR(co_await client.Discover());
  client.FollowGuide();
  CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
  CO_RETURN_IF_ERROR(
      RequireFormat4(static_cast<FormatNumber>(info.Integer("varve_format")), "revert"));
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp to, co_await pin.Take(options.to));
  const Status reverted = co_await RevertPinned(client, options, to);
  std::ignore = co_await pin.Release();
  co_return reverted;
}

}  // namespace

Action DefineRevert(CLI::App& command) {
  auto options = std::make_shared<Options>();
  AddClientOptions(command, options->cluster);
  command.add_option("--to", options->to, "Undo the writes after this timestamp, date or -10m")
      ->type_name("WHEN")
      ->required();
  command.add_option("--until", options->until, "Leave the keys that were written after this")
      ->type_name("WHEN")
      ->capture_default_str();
  command
      .add_option("--prefix", options->prefixes, "Only keys that start with this. It may repeat")
      ->type_name("KEY")
      ->allow_extra_args(false);
  command.add_flag("--dry-run", options->dry_run, "Only show the counts, and the keys to be left");
  command.add_flag("--yes,-y", options->yes, "Do not ask first");
  return [options]() -> Status {
    // As from a variable that is not set, and it would take in every key.
    if (std::ranges::count(options->prefixes, "") > 0) {
      return Error{ErrorCode::kInvalid, "--prefix is empty. Leave it out to revert every key"};
    }
    return RunTask(Revert(*options));
  };
}

}  // namespace varve
