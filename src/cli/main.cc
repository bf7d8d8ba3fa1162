#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <map>

#include <spdlog/spdlog.h>

#include "base/logging.h"
#include "cli/arguments.h"
#include "cli/config_file.h"
#include "cli/exit.h"
#include "cli/subcommands.h"
#include "heap/heap.h"

namespace varve {
namespace {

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
    {"changes", DefineChanges, "Print the writes and deletes after a timestamp, as JSON Lines"},
    {"import", DefineImport, "Load rows from JSON Lines or CSV"},
    {"backup", DefineBackup, "Copy the state at one timestamp to another store"},
    {"restore", DefineRestore, "Make a new cluster in an empty store, from a backup"},
    {"clone", DefineClone, "Make a new cluster in an empty store, from another at any instant"},
    {"revert", DefineRevert, "Undo the writes of a span of time, and spare later ones"},
    {"verify", DefineVerify, "Check a store offline, and name what is damaged"},
    {"takeover", DefineTakeover, "Declare that the leader and all its deputies are gone for good"},
    {"upgrade", DefineUpgrade, "Take over the store of a stopped cluster of 0.3.0 or earlier"},
    {"bench", DefineBench, "Load a cluster, time its answers and check them all"},
    {"floor", DefineFloor, "Stand in for a node and only reply, for bench --floor"},
    {"demo", DefineDemo, "Watch a small cluster do the main job, for a minute"},
});

// Output that cannot be written is an error to report, and must neither end the process nor land in
// whatever file or socket would take a closed stream's number.
void GuardStandardStreams() {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // Opened the wrong way round, so that using it still fails.
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void MaskHangUp(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(how, &signals, nullptr);
}

// A node outlives SIGHUP, so that waits until the subcommand is known. This runs before the
// libraries' constructors.
[[gnu::used, gnu::section(".preinit_array")]] void (*hold_hang_up)() = [] {
  MaskHangUp(SIG_BLOCK);
};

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
    ParseArguments(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  if (app.get_subcommands().empty()) {
    Print(stderr, app.help());
    return kBadUsage;
  }

  PoolHeapPages();
  const CLI::App* command = app.get_subcommands().front();
  if (command->get_name() != "serve") MaskHangUp(SIG_UNBLOCK);
  // Nodes must outlast whatever reads their output. The other commands wait for it, and lose none.
  const bool serving = command->get_name() == "serve" || command->get_name() == "up";
  if (serving) LogInBackground();
  Status status = actions.at(command)();
  if (status.ok() && !serving && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    status = Error{ErrorCode::kUnavailable, "the work is done, but standard output took no report"};
  }
  if (status.ok()) return 0;
  const bool invalid = status.Is(ErrorCode::kInvalid);
  PrintLine(stderr,
            fmt::format("varve {}: {}", command->get_name(),
                        invalid ? status.error().message : fmt::format("{}", status.error())));
  if (status.error().message.starts_with("NOAUTH"))
    PrintLine(stderr, "Use --password-file, and --user if the cluster has users.");
  return ExitCodeOf(status);
} catch (const std::exception& error) {
  spdlog::critical("{}", error.what());
  return kFailure;
}

}  // namespace
}  // namespace varve

int main(int argc, char** argv) {
  varve::GuardStandardStreams();
  varve::StartLogging();
  const int code = varve::Main(argc, argv);
  if (!varve::DrainLog()) std::_Exit(code);
  return code;
}
