#include "admin/restore.h"

#include <algorithm>
#include <memory>

#include <absl/time/time.h>

#include "admin/offline_tree.h"
#include "base/logging.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/event_loop.h"
#include "net/signature.h"
#include "store/open_store.h"

namespace varve {
namespace {

struct Options {
  StoreOptions from{.only_reads = true};
  StoreOptions store{.create_directory = true};
  RestoreOptions restore;
  bool list = false;
};

// Rounds down to the second.
std::string DateText(Timestamp ts) {
  return absl::FormatTime("%FT%TZ", absl::FromUnixMicros(ts.value), absl::UTCTimeZone());
}

Status List(Store& backups) {
  ASSIGN_OR_RETURN(const BackupList list, RunTask(ListBackups(backups)));
  for (const Timestamp ts : list.timestamps) fmt::print("{} {}\n", ts, DateText(ts));
  for (const auto& [from, until, dated_until] : list.spans) {
    const std::string first = DateText(from + 1s - 1us);
    const std::string last = DateText(dated_until);
    // A span with no whole second among its saved dates goes by its timestamps alone.
    const bool is_dated = first <= last;
    fmt::print("{} {} to {} {}\n", from, is_dated ? first : "-", until, is_dated ? last : "-");
    const auto next = std::ranges::upper_bound(list.timestamps, until);
    if (next == list.timestamps.end() || *next == until + 1us) continue;
    PrintLine(stderr, fmt::format("The span between {} and {} cannot be restored.", until, *next));
  }
  return list.complete;
}

Status RestoreAndReport(Store& backups, const Options& options) {
  if (options.store.url.empty()) return Error{ErrorCode::kInvalid, "--store is required"};
  ASSIGN_OR_RETURN(const auto store, OpenStore(options.store));
  const Identity identity{
      .id = {EventLoop().Random()}, .secret = NewSecret(), .no_old_peers = Done{}};
  ASSIGN_OR_RETURN(const RestoreReport report,
                   BlameSettings(*store, RunTask(Restore(backups, options.restore, *store, identity,
                                                         options.store.url))));
  fmt::print("Restored {} rows at timestamp {} as cluster {:016x} in {}.\n",
             client::FormatCount(report.rows), report.ts, identity.id.value, options.store.url);
  return kOk;
}

}  // namespace

Action DefineRestore(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->from.tuning.bulk.least_concurrency = kToolGetsAtOnce;
  command.add_option("--from", options->from.url, "A store of backups")
      ->type_name("URL")
      ->required();
  AddStoreOption(command, options->store.url);
  command
      .add_option("--at", options->restore.at,
                  "LATEST, or a timestamp, date or -10m that --list covers")
      ->type_name("WHEN")
      ->capture_default_str();
  command.add_flag("--backup-clock-was-slow", options->restore.backup_clock_was_slow,
                   "The old cluster's clock was right, though its newest backup found it ahead");
  command.add_flag("--list", options->list,
                   "Only print the backups, and the spans that were followed");
  return [options]() -> Status {
    ASSIGN_OR_RETURN(const auto backups, OpenStore(options->from));
    return BlameSettings(*backups,
                         options->list ? List(*backups) : RestoreAndReport(*backups, *options));
  };
}

}  // namespace varve
