#include "admin/verify.h"

#include <memory>

#include "admin/offline_tree.h"
#include "cli/options.h"
#include "cli/store_wait.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/event_loop.h"
#include "store/open_store.h"

namespace varve {

Action DefineVerify(CLI::App& command) {
  auto options = std::make_shared<StoreOptions>(StoreOptions{.only_reads = true});
  options->tuning.bulk.least_concurrency = kToolGetsAtOnce;
  AddStoreOption(command, options->url)->required();
  return [options]() -> Status {
    using client::FormatCount;
    ASSIGN_OR_RETURN(const auto store, OpenStore(*options));
    ASSIGN_OR_RETURN(const VerifyReport report, BlameSettings(*store, RunTask(Verify(*store))));
    for (const auto& [name, problem] : report.damaged) fmt::print("{}\n", problem);
    fmt::print("Checked {} roots, {} log records, {} tables of {} rows, and {} large values.\n",
               FormatCount(report.roots), FormatCount(report.records), FormatCount(report.tables),
               FormatCount(report.rows), FormatCount(report.large_values));
    if (report.changes > 0) fmt::print("Checked {} saved changes.\n", FormatCount(report.changes));
    RETURN_IF_ERROR(report.outcome);
    if (report.damaged.empty()) return kOk;
    return MakeError(ErrorCode::kCorrupt, "damaged or missing objects: {}", report.damaged.size());
  };
}

}  // namespace varve
