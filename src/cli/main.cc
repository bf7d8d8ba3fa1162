#include <array>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <map>

#include <spdlog/spdlog.h>

#include "base/logging.h"
#include "cli/options.h"
#include "cli/subcommands.h"
#include "heap/heap.h"

// jemalloc's settings. It retains no address space and soon gives up what is freed, so that all
// arenas share the unused memory in one PagePool. Few arenas keep down what they waste. Tables and
// blobs reuse memory as smaller things do.
extern "C" const char* const malloc_conf =  // NOLINT(readability-identifier-naming)
    "retain:false,narenas:4,dirty_decay_ms:1000,background_thread:true,oversize_threshold:0";

namespace varve {
namespace {

constexpr int kFailure = 1;
constexpr int kBadUsage = 2;

struct Subcommand {
  const char* name;
  Action (*define)(CLI::App& command);
  const char* description;
};

constexpr auto kSubcommands = std::to_array<Subcommand>({
    {"init", DefineInit, "Make a new cluster in an empty store"},
    {"serve", DefineServe, "Run one node"},
    {"up", DefineUp, "Run a whole cluster on this machine"},
    {"status", DefineStatus, "Show how every node is doing"},
    {"scan", DefineScan, "Print the rows in a range, at one timestamp"},
    {"export", DefineExport, "Write the rows at one timestamp as JSON Lines"},
    {"import", DefineImport, "Load rows from JSON Lines or CSV"},
    {"backup", DefineBackup, "Copy the state at one timestamp to another store"},
    {"restore", DefineRestore, "Make a new cluster in an empty store, from a backup"},
    {"verify", DefineVerify, "Check a store offline, and name what is damaged"},
    {"bench", DefineBench, "Load a cluster, time its answers and check them all"},
    {"floor", DefineFloor, "Stand in for a node and only reply, for bench --floor"},
    {"demo", DefineDemo, "Watch a small cluster do the main job, for a minute"},
});

int Main(int argc, char** argv) try {
  CLI::App app("Varve: a replicated key-value store that reads at any timestamp", "varve");
  app.set_version_flag("--version", "varve " VARVE_VERSION);
  app.require_subcommand(0, 1);
  AddConfigOption(app);
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, define, description] : kSubcommands) {
    CLI::App* command = app.add_subcommand(name, description)->fallthrough();
    command->footer("Options can also come from a TOML file, with --config FILE.");
    actions[command] = define(*command);
  }

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kBadUsage;
  }

  PoolHeapPages();
  const CLI::App* command = app.get_subcommands().front();
  // Nodes must outlast whatever reads their output. The other commands wait for it, and lose none.
  if (command->get_name() == "serve" || command->get_name() == "up") LogInBackground();
  const Status status = actions.at(command)();
  if (status.ok()) return 0;
  const bool invalid = status.Is(ErrorCode::kInvalid);
  PrintLine(stderr,
            fmt::format("varve {}: {}", command->get_name(),
                        invalid ? status.error().message : fmt::format("{}", status.error())));
  if (status.error().message.starts_with("NOAUTH")) PrintLine(stderr, "Use --password-file.");
  return invalid ? kBadUsage : kFailure;
} catch (const std::exception& error) {
  spdlog::critical("{}", error.what());
  return kFailure;
}

}  // namespace
}  // namespace varve

int main(int argc, char** argv) {
  varve::StartLogging();
  const int code = varve::Main(argc, argv);
  if (!varve::DrainLog()) std::_Exit(code);
  return code;
}
