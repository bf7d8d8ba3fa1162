#include "admin/clone/clone.h"

#include <deque>
#include <memory>

#include "admin/offline_tree.h"
#include "base/quantities.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/event_loop.h"
#include "net/resources.h"
#include "net/signature.h"
#include "server/commands/arguments.h"
#include "store/open_store.h"

namespace varve {
namespace {

// Each holds a few tables in memory.
constexpr size_t kMostWorkers = 16;
// The source's nodes may share the machine.
constexpr int kWorkerNiceness = 10;

struct Options {
  StoreOptions source;
  StoreOptions to{.create_directory = true};
  std::string at = "LATEST";
};

Status CloneAndReport(const Options& options) {
  ASSIGN_OR_RETURN(const When when, resp::ParseWhen(options.at));
  ASSIGN_OR_RETURN(const auto source, OpenStore(options.source));
  std::unique_ptr<Store> store;
  std::unique_ptr<Copier> copier;
  const auto open_store = [&]() -> Result<Store*> {
    ASSIGN_OR_RETURN(store, OpenStore(options.to));
    return store.get();
  };
  const auto open_copier = [&]() -> Result<Copier*> {
    ASSIGN_OR_RETURN(copier, OpenCopier(*source, options.source.url, *store, options.to.url));
    return copier.get();
  };
  std::deque<EventLoop> threads(std::min(UsableCores(), kMostWorkers));
  std::vector<Executor*> workers;
  for (EventLoop& thread : threads) {
    thread.Start("clone", kWorkerNiceness);
    workers.push_back(&thread);
  }
  const Identity identity{
      .id = {EventLoop().Random()}, .secret = NewSecret(), .no_old_peers = Done{}};
  Result<CloneReport> made =
      RunTask(Clone(*source, when, {open_store, open_copier, options.to.url}, identity, workers));
  if (store) made = BlameSettings(*store, std::move(made));
  ASSIGN_OR_RETURN(const CloneReport report, BlameSettings(*source, std::move(made)));
  fmt::print(
      "Cloned cluster {:016x} at timestamp {} as cluster {:016x} in {}: {} objects linked or "
      "copied ({}), {} written.\n",
      report.source.value, report.ts, identity.id.value, options.to.url,
      client::FormatCount(report.objects), FormatSize(report.bytes),
      FormatSize(report.written_bytes));
  return kOk;
}

}  // namespace

Action DefineClone(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->source.tuning.bulk.least_concurrency = kToolGetsAtOnce;
  AddStoreOption(command, options->source.url)->required();
  command.add_option("--to", options->to.url, "An empty store for the new cluster")
      ->type_name("URL")
      ->required();
  command.add_option("--at", options->at, "LATEST, a timestamp, a date or -30s")
      ->type_name("WHEN")
      ->capture_default_str();
  return [options] { return CloneAndReport(*options); };
}

}  // namespace varve
