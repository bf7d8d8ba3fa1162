#include "admin/transfer/import.h"

#include <csignal>
#include <memory>
#include <optional>

#include "admin/transfer/csv_parser.h"
#include "admin/transfer/json_lines.h"
#include "base/logging.h"
#include "cli/client_options.h"
#include "cli/subcommands.h"
#include "net/event_loop.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

// How long a stopped import waits before it says why.
constexpr Duration kQuietWait = 1500ms;

struct Options {
  ClientOptions cluster;
  std::string path = "-";
  transfer::CsvOptions csv;
  std::string encoding;
  std::string prefix;
  bool insert_only = false;
  bool partial = false;
  bool quiet = false;
};

// A signal that was `caught`, if any, now ends the process as it would have.
void PassOn(int caught) {
  UnblockStopSignals();
  if (caught != 0) std::raise(caught);
}

Task<> ExplainWait(client::ProgressBar* progress, bool& explained) {
  co_await Sleep(kQuietWait);
  if (progress != nullptr) progress->Erase();
  explained = true;
  PrintLine(stderr,
            "Waiting until no commit can land any more. Ctrl-C ends the wait, but a commit may "
            "then replace a later write.");
}

// Only Ctrl-C cuts short the wait after an earlier signal, and only once that has been explained,
// since `timeout` and its like pass one signal on several times.
Task<> Watch(StopSignals& signals, Promise<Done> stop, client::ProgressBar* progress, int& caught) {
  bool explained = false;
  TaskScope explaining;
  for (;;) {
    const int signal = co_await signals.Next();
    if (IsIgnored(signal)) continue;
    if (explained && signal == SIGINT) PassOn(signal);
    if (caught != 0) continue;
    caught = signal;
    stop.Set({});
    explaining.Spawn(ExplainWait(progress, explained));
  }
}

Task<Result<transfer::ImportReport>> ImportUntilSignal(std::vector<std::string> nodes,
                                                       client::Credentials credentials,
                                                       transfer::Batcher& batcher,
                                                       client::ProgressBar* progress, int& caught) {
  StopSignals signals;
  const Promise<Done> stop;
  TaskScope watching;
  watching.Spawn(Watch(signals, stop, progress, caught));
  co_return co_await transfer::Import(std::move(nodes), std::move(credentials), batcher, progress,
                                      signals, stop.future());
}

Result<transfer::ImportReport> ImportRows(const Options& options, transfer::RowParser& parser) {
  ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  ASSIGN_OR_RETURN(transfer::LineReader lines,
                   transfer::LineReader::Open(options.path, options.encoding));
  transfer::Batcher batcher(lines, parser, options.prefix, options.insert_only);
  std::optional<client::ProgressBar> progress;
  if (!options.quiet) progress.emplace("Importing", "bytes", lines.file_bytes());

  int caught = 0;
  Result<transfer::ImportReport> report =
      RunTask(ImportUntilSignal(options.cluster.nodes, std::move(credentials), batcher,
                                progress ? &*progress : nullptr, caught));
  if (progress) progress->Erase();
  PassOn(caught);
  if (report.ok() && lines.line() == 0 && !options.partial) {
    return Error{ErrorCode::kInvalid,
                 "the input is empty, so the program that wrote it may have failed. If it can "
                 "rightly have no rows, give --partial"};
  }
  return report;
}

Result<transfer::ImportReport> ImportFile(const Options& options) {
  if (options.csv.key_column.empty()) {
    transfer::JsonLinesParser parser(options.partial);
    return ImportRows(options, parser);
  }
  transfer::CsvParser parser(options.csv);
  Result<transfer::ImportReport> report = ImportRows(options, parser);
  for (const std::string& note : parser.Notes()) PrintLine(stderr, note);
  return report;
}

Status ImportAndReport(const Options& options) {
  ASSIGN_OR_RETURN(const transfer::ImportReport report, ImportFile(options));
  const auto count = [](uint64_t number, std::string_view noun) {
    return fmt::format("{} {}{}", client::FormatCount(number), noun, number == 1 ? "" : "s");
  };
  std::string line = "Imported " + count(report.rows, "row");
  if (options.insert_only) {
    line =
        fmt::format("Inserted {}, and skipped {} whose keys existed", count(report.inserted, "row"),
                    client::FormatCount(report.rows - report.inserted));
  } else if (report.keys < report.rows) {
    line += fmt::format(" into {}{} (the last row of each key wins)",
                        report.keys_exact ? "" : "at most ", count(report.keys, "key"));
  }
  if (report.ts != Timestamp{}) line += fmt::format(", readable from timestamp {}", report.ts);
  PrintLine(stdout, line + ".");
  return kOk;
}

}  // namespace

Action DefineImport(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("file", options->path, "What to read; by default, standard input")
      ->type_name("FILE");
  AddClientOptions(command, options->cluster);
  command.add_option("--encoding", options->encoding, "The file's encoding, if it is not UTF-8")
      ->type_name("NAME");
  CLI::Option* key =
      command
          .add_option("--key", options->csv.key_column,
                      "Read CSV, with the keys in this column, or in several, such as A,B")
          ->type_name("COLUMN");
  command
      .add_option("--key-separator", options->csv.key_separator,
                  "Put this between the cells of a key")
      ->type_name("TEXT")
      ->capture_default_str()
      ->needs(key);
  CLI::Option* columns = command
                             .add_option("--columns", options->csv.columns,
                                         "Name the columns of CSV that has no header")
                             ->type_name("A,B,...")
                             ->needs(key);
  command
      .add_option("--header-line", options->csv.header_line,
                  "The line of the CSV header; by default, the first that names the key column")
      ->type_name("N")
      ->excludes(columns);
  const auto set_totals = [options](const std::string& word) {
    options->csv.totals = word == "skip" ? transfer::Totals::kSkip : transfer::Totals::kKeep;
  };
  command
      .add_option_function<std::string>("--totals", set_totals,
                                        "For a last row of CSV that is labelled Total")
      ->check(CLI::IsMember({"skip", "keep"}));
  command.add_option("--prefix", options->prefix, "Put this before every key")->type_name("TEXT");
  command.add_flag("--insert-only", options->insert_only, "Skip each row whose key exists");
  command.add_flag("--partial", options->partial,
                   "Accept an export that lacks its last row, or empty input");
  command.add_flag("--quiet,-q", options->quiet, "Show no progress");
  return [options] { return ImportAndReport(*options); };
}

}  // namespace varve
