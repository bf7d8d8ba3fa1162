#include "admin/backup.h"

#include <memory>

#include <absl/strings/numbers.h>

#include "admin/changes/backup_follower.h"
#include "base/logging.h"
#include "base/quantities.h"
#include "cli/client_options.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/event_loop.h"
#include "net/stop_signals.h"
#include "store/open_store.h"

namespace varve {
namespace {

struct Options {
  ClientOptions cluster;
  StoreOptions to{.create_directory = true};
  BackupOptions backup;
  bool follow = false;
  Duration every = 24h;
};

// How long a follower that is told to stop may take to save the last changes.
constexpr Duration kLongestFinish = 20s;

Task<Status> BackUpAndReport(Store& store, Options options) {
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  CO_RETURN_IF_ERROR(co_await client.Discover());
  client.FollowGuide();
  CO_ASSIGN_OR_RETURN(const BackupReport report, co_await Backup(client, store, options.backup));
  const CopyCounts& counts = report.counts;
  const std::string rows = report.scanned ? client::FormatCount(counts.rows) : "the";
  Print(stdout,
        fmt::format("Backed up {} rows at timestamp {} to {}: {} copied ({}), {} deleted.\n", rows,
                    report.point.ts, options.to.url, client::FormatCount(counts.copied_rows),
                    FormatSize(counts.copied_bytes), client::FormatCount(counts.deleted_rows)));
  co_return kOk;
}

Task<> FinishOnSignal(StopSignals& signals, BackupFollower& follower,
                      Promise<Result<Timestamp>> end) {
  co_await signals.Next();
  if (follower.Finish()) co_await signals.Next().OrAt(Now() + kLongestFinish, 0);
  end.Set(Error{ErrorCode::kUnavailable,
                "it was stopped before it had saved the last changes. Run it again to go on"});
}

Task<> RunFollower(BackupFollower& follower, Promise<Result<Timestamp>> end) {
  end.Set(co_await follower.Run());
}

// The store's threads must start after the signals are taken, so it is opened here.
Task<Status> FollowAndReport(std::unique_ptr<Store>& store, Options options) {
  StopSignals signals;
  CO_ASSIGN_OR_RETURN(store, OpenStore(options.to));
  CO_ASSIGN_OR_RETURN(client::Credentials credentials, options.cluster.LoadCredentials());
  client::Client client(options.cluster.nodes, std::move(credentials));
  BackupFollower follower(client, *store, options.backup, options.every);
  const Promise<Result<Timestamp>> end;
  TaskScope running;
  running.Spawn(FinishOnSignal(signals, follower, end));
  running.Spawn(RunFollower(follower, end));
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await end.future());
  Print(stdout, fmt::format("Saved the changes up to timestamp {} to {}.\n", ts, options.to.url));
  co_return kOk;
}

Status Follow(const Options& options) {
  if (options.every < 1s) return Error{ErrorCode::kInvalid, "--every must be at least 1s"};
  std::unique_ptr<Store> store;
  const Status followed = RunTask(FollowAndReport(store, options));
  return store ? BlameSettings(*store, followed) : followed;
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
  CLI::Option* follow =
      command.add_flag("--follow,-f", options->follow, "Go on saving every change until stopped")
          ->excludes("--at");
  AddDuration(command, "--every", options->every, "With --follow, the time between backups")
      ->needs(follow);
  return [options]() -> Status {
    if (options->follow) return Follow(*options);
    ASSIGN_OR_RETURN(const auto store, OpenStore(options->to));
    return BlameSettings(*store, RunTask(BackUpAndReport(*store, *options)));
  };
}

}  // namespace varve
