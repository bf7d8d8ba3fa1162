#include "admin/backup.h"

#include <memory>

#include <absl/strings/numbers.h>

#include "base/logging.h"
#include "base/quantities.h"
#include "cli/client_options.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/event_loop.h"
#include "store/open_store.h"

namespace varve {
namespace {

struct Options {
  ClientOptions cluster;
  StoreOptions to{.create_directory = true};
  BackupOptions backup;
};

Task<Status> BackUpAndReport(Store& store, Options options) {
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  CO_ASSIGN_OR_RETURN(const BackupReport report, co_await Backup(client, store, options.backup));
  const CopyCounts& counts = report.counts;
  Print(stdout,
        fmt::format("Backed up {} rows at timestamp {} to {}: {} copied ({}), {} deleted.\n",
                    client::FormatCount(counts.rows), report.ts, options.to.url,
                    client::FormatCount(counts.copied_rows), FormatSize(counts.copied_bytes),
                    client::FormatCount(counts.deleted_rows)));
  co_return kOk;
}

}  // namespace

Action DefineBackup(CLI::App& command) {
  auto options = std::make_shared<Options>();
  AddClientOptions(command, options->cluster);
  command.add_option("--to", options->to.url, "An empty store, or one of this cluster's backups")
      ->type_name("URL")
      ->required();
  command.add_option("--at", options->backup.when, "LATEST, a timestamp, a date or -30s")
      ->type_name("WHEN")
      ->capture_default_str();
  command.add_option("--keep", options->backup.keep, "How many backups the store keeps")
      ->check(CLI::Range(size_t{1}, kMaxPins))
      ->default_str(std::to_string(kBackupsKeptByDefault));
  command.add_flag("--not-a-copy", options->backup.not_a_copy,
                   "Go on if the cluster can no longer show that it made the last backup");
  const auto take_over = [options](const CLI::results_t& words) {
    return absl::SimpleHexAtoi(words.back(), &options->backup.take_over.emplace().value);
  };
  command
      .add_option("--take-over", take_over,
                  "Let the restored cluster with this id replace the one that the store backs up")
      ->type_name("ID");
  AddDuration(command, "--save-every", options->backup.save_every,
              "How often a store's first backup saves its progress");
  return [options]() -> Status {
    ASSIGN_OR_RETURN(const auto store, OpenStore(options->to));
    return BlameSettings(*store, RunTask(BackUpAndReport(*store, *options)));
  };
}

}  // namespace varve
