// `scan` and `export`: the same pinned read, for people and for files.
#include "admin/transfer/export.h"

#include <memory>
#include <optional>

#include "base/logging.h"
#include "cli/client_options.h"
#include "cli/filter_options.h"
#include "cli/subcommands.h"
#include "net/event_loop.h"

namespace varve {
namespace {

struct Options {
  ClientOptions cluster;
  transfer::ExportOptions rows;
  FilterOptions filter;
  std::string path = "-";
  bool quiet = false;
};

void AddRowOptions(CLI::App& command, Options& options) {
  AddClientOptions(command, options.cluster);
  command.add_option("--at", options.rows.when, "LATEST, a timestamp, a date or -30s")
      ->type_name("WHEN")
      ->capture_default_str();
  const auto add_bound = [&](const char* flag, std::string& key, const char* help) {
    return command.add_option(flag, key, help)->type_name("KEY");
  };
  client::ScanOptions& scan = options.rows.scan;
  command.add_option("--prefix", scan.prefix, "Only keys that start with this")->type_name("KEY");
  CLI::Option* from = add_bound("--from", scan.from, "The lowest key");
  add_bound("--after", scan.after, "Only keys above this")->excludes(from);
  CLI::Option* to = add_bound("--to", scan.to, "The highest key");
  add_bound("--before", scan.before, "Only keys below this")->excludes(to);
  command
      .add_option("--where", options.filter.conditions,
                  "Only JSON objects that meet this, as 'weight >= 10'. It may be repeated.")
      ->type_name("CONDITION")
      ->allow_extra_args(false);
  command.add_option("--fields", options.filter.field_lists, "Only these fields of JSON objects")
      ->type_name("A,B")
      ->allow_extra_args(false);
  command.add_flag("--quiet,-q", options.quiet, "Show no progress");
}

// Progress would garble rows on the screen, so a scan shows it only when they go to a file.
Task<Status> WriteRows(Options options, bool exporting) {
  CO_ASSIGN_OR_RETURN(options.rows.scan.filter, options.filter.Words());
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  CO_ASSIGN_OR_RETURN(transfer::Output output, transfer::Output::Open(options.path));
  const bool telling = !options.quiet && (exporting ? !output.terminal() : output.regular_file());
  std::optional<client::ProgressBar> progress;
  if (telling) progress.emplace(exporting ? "Exporting" : "Scanning", "rows", 0);

  const Result<transfer::ExportReport> report =
      co_await transfer::Export(client, options.rows, output, progress ? &*progress : nullptr);
  if (progress) progress->Erase();
  CO_RETURN_IF_ERROR(report);
  // A person may stop reading a scan, as `head` does. An export is of use only when it is whole.
  if (exporting && output.closed()) {
    co_return Error{ErrorCode::kUnavailable, "the output was closed before the last row"};
  }
  if (telling) {
    PrintLine(
        stderr,
        fmt::format("{} {} row{} at timestamp {}.", exporting ? "Exported" : "Scanned",
                    client::FormatCount(report->rows), report->rows == 1 ? "" : "s", report->ts));
  }
  co_return kOk;
}

}  // namespace

Action DefineScan(CLI::App& command) {
  auto options = std::make_shared<Options>();
  AddRowOptions(command, *options);
  command.add_option("--limit", options->rows.limit, "Stop after this many rows")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->type_name("N");
  command.add_flag("--reverse", options->rows.scan.reverse, "Start at the highest key");
  command.add_flag("--keys-only", options->rows.scan.keys_only, "Fetch no values")
      ->excludes("--fields");
  command.add_flag_callback(
      "--json", [options] { options->rows.format = transfer::Format::kJsonLines; },
      "Print JSON Lines, as export does");
  return [options] { return RunTask(WriteRows(*options, /*exporting=*/false)); };
}

Action DefineExport(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->rows.format = transfer::Format::kJsonLines;
  command.add_option("file", options->path, "Where to write; by default, standard output")
      ->type_name("FILE");
  AddRowOptions(command, *options);
  const auto set_format = [options](const std::string& word) {
    if (word == "csv") options->rows.format = transfer::Format::kCsv;
  };
  command
      .add_option_function<std::string>("--format", set_format,
                                        "JSON Lines, or CSV for a spreadsheet")
      ->check(CLI::IsMember({"jsonl", "csv"}))
      ->default_str("jsonl");
  return [options] { return RunTask(WriteRows(*options, /*exporting=*/true)); };
}

}  // namespace varve
