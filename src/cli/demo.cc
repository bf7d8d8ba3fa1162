#include <algorithm>
#include <memory>

#include "base/logging.h"
#include "base/quantities.h"
#include "bench/harrowgate.h"
#include "bench/rig.h"
#include "bench/workload/sweeps.h"
#include "cli/options.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/resources.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

using client::FormatCount;

constexpr Duration kShortestDemo = 12s;
constexpr size_t kMostCores = 8;

struct DemoOptions {
  Duration length = 1min;
  size_t cores = std::min({UsableCores(), (bench::MachineMemoryBytes() / kGiB) + 1, kMostCores});
  bench::RigOptions rig{.cache_memory_bytes = 128 * kMiB};
};

// Far less than the cores could serve, since the machine may have other work.
bench::Scenario SizeToMachine(DemoOptions& options) {
  const uint64_t cores = options.cores;
  const double part = options.length / 1.0min;
  const auto rows =
      static_cast<uint64_t>(50'000 * static_cast<double>(cores) * std::min(part, 1.0));
  options.rig.nodes = cores < 8 ? 3 : 5;
  options.rig.checkpoint_interval = options.length / 12;
  options.rig.retention = std::max<Duration>(options.length / 6, 4s);
  return {.seed = Executor::Current().Random(),
          .rows = rows,
          .documents = rows / 500,
          .reads_per_s = 2'800 * static_cast<double>(cores),
          .writes_per_s = 200 * static_cast<double>(cores),
          .connections = 32 * cores,
          .scan_rows = rows / 4,
          .scan_length = options.length * 3 / 8,
          .warm_up = 0s,
          .length = options.length,
          .fault = bench::Fault::kKillLeader,
          .fault_at = (options.length * 2 / 3) + 500ms};
}

constexpr std::string_view kIntroduction =
    R"(This is the peak hour of Harrowgate Freight, a made-up firm, scaled to this machine.
For {} seconds, {} nodes serve {} reads and {} writes a second, and every answer is checked.
The leader publishes a checkpoint every {}, and history older than {} is pruned.

Each second gets a line of figures. Between them, watch for:

  1. a read of pruned history, which is refused rather than guessed at;
  2. pinned scans, which stay exact while their nodes pick up newer checkpoints;
  3. the leader being killed, with no acknowledged write lost.

Its files are in {}, and are removed when it ends. Ctrl-C ends it early.
)";

constexpr std::string_view kInvitation = R"(
Every answer was right, and every acknowledged write is still there.

To start a cluster to play with:

  {} up --dir /tmp/varve-play

and then, in another terminal, write to one node and read from another:

  redis-cli -p 7400 PUT shipment/1 loaded
  redis-cli -p 7401 UPDATE shipment/1 delivered
  redis-cli -p 7402 HISTORY shipment/1
)";

std::string Introduction(const bench::Scenario& scenario, const bench::RigOptions& options,
                         const bench::Rig& rig) {
  return fmt::format(kIntroduction, scenario.length / 1s, options.nodes,
                     FormatCount(static_cast<uint64_t>(scenario.reads_per_s)),
                     FormatCount(static_cast<uint64_t>(scenario.writes_per_s)),
                     FormatDuration(options.checkpoint_interval), FormatDuration(options.retention),
                     rig.directory().native());
}

// Reads at one timestamp, with no pin, until the horizon passes it.
Task<> ShowTooOld(const bench::Target& target, bench::Narrator narrator) {
  client::Client client = ClientOf(target, 1);
  const Result<int64_t> start = co_await client.CallForInteger({"NOW"});
  if (!start.ok()) co_return;
  const client::Request request{"GETAT", fmt::to_string(*start), "shipment/000000042"};
  while (true) {
    const Result<Bytes> reply = co_await client.Call(request);
    if (reply.Is(ErrorCode::kTooOld)) {
      narrator.Announce("A read at the time when the demo began worked until now, and is refused:");
      narrator.Say(fmt::format("       {}\n       {}", fmt::join(request, " "), reply.error()));
      co_return;
    }
    co_await Sleep(250ms);
  }
}

void Conclude(const bench::Results& results) {
  const uint64_t cut_off =
      results.total.Waits(results.struck_node.value_or(SIZE_MAX), bench::kAllKinds).failures();
  Print(stdout,
        fmt::format(
            "\n{}Failed        {} requests on the node that was killed, and {} on the others\n",
            bench::DescribeBriefly(Summarize(results)), FormatCount(cut_off),
            FormatCount(results.total.failed() - cut_off)));
  if (Judge(results).ok()) Print(stdout, fmt::format(kInvitation, program_invocation_name));
}

Task<Status> Demo(DemoOptions options) {
  if (options.length < kShortestDemo) {
    co_return MakeError(ErrorCode::kInvalid, "--length must be at least {}",
                        FormatDuration(kShortestDemo));
  }
  const bench::Scenario scenario = SizeToMachine(options);
  bench::Rig rig(options.rig);
  CO_ASSIGN_OR_RETURN(const bench::Target target, co_await rig.Start());
  const bench::Narrator narrator(stdout);
  narrator.Say(Introduction(scenario, options.rig, rig));
  const auto alongside = [&] { return ShowTooOld(target, narrator); };
  CO_ASSIGN_OR_RETURN(const bench::Results results,
                      co_await RunHarrowgate(scenario, target, narrator, alongside));
  Conclude(results);
  co_return Judge(results);
}

}  // namespace

Action DefineDemo(CLI::App& command) {
  auto options = std::make_shared<DemoOptions>();
  AddDuration(command, "--length", options->length, "How long it runs; its intervals scale too");
  command
      .add_option("--dir", options->rig.parent, "Where to make its directory, instead of $TMPDIR")
      ->type_name("DIR");
  command.add_option("--cores", options->cores, "Size the load for this many cores")
      ->check(CLI::Range(1, 64).description(""))
      ->capture_default_str()
      ->type_name("N");
  return [options] {
    return RunTask(UntilStopped(Demo(*options), Error{ErrorCode::kInvalid, "interrupted"}));
  };
}

}  // namespace varve
