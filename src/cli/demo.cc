#include <algorithm>
#include <memory>

#include "base/units.h"
#include "bench/harrowgate.h"
#include "bench/rig.h"
#include "bench/sweeps.h"
#include "cli/options.h"
#include "cli/subcommands.h"
#include "client/progress_bar.h"
#include "net/resources.h"
#include "net/stop_signals.h"

namespace varve {
namespace {

using client::FormatCount;

constexpr Duration kShortestDemo = 12s;

struct DemoOptions {
  Duration length = 1min;
  bench::RigOptions rig{.cache_memory_bytes = 128 * kMiB};
};

// About a tenth of what the cores could serve, since the machine may have other work.
bench::Scenario SizeToMachine(DemoOptions& options) {
  const uint64_t cores =
      std::min({UsableCores(), (bench::MachineMemoryBytes() / kGiB) + 1, size_t{16}});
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
          .fault_at = options.length * 2 / 3};
}

void Introduce(const bench::Scenario& scenario, const bench::Rig& rig, const DemoOptions& options) {
  fmt::print(
      "This is Harrowgate Freight's peak hour, scaled to this machine. For {length}, {nodes} nodes "
      "serve\n{reads} reads and {writes} writes a second, and every answer is checked. The leader "
      "publishes a\ncheckpoint every {interval}, and history older than {retention} is pruned. "
      "Watch for:\n\n"
      "  1. a read of pruned history, which is refused rather than guessed at;\n"
      "  2. pinned scans, which stay exact while their nodes pick up newer checkpoints;\n"
      "  3. the leader being killed, with no acknowledged write lost.\n\n"
      "The files are in {directory} until the demo ends. Ctrl-C ends it early.\n\n",
      fmt::arg("length", FormatDuration(options.length)), fmt::arg("nodes", options.rig.nodes),
      fmt::arg("reads", FormatCount(static_cast<uint64_t>(scenario.reads_per_s))),
      fmt::arg("writes", FormatCount(static_cast<uint64_t>(scenario.writes_per_s))),
      fmt::arg("interval", FormatDuration(options.rig.checkpoint_interval)),
      fmt::arg("retention", FormatDuration(options.rig.retention)),
      fmt::arg("directory", rig.directory().native()));
  std::ignore = std::fflush(stdout);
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
      narrator.Announce(fmt::format("The horizon has passed the demo's start: {}\n       {}",
                                    fmt::join(request, " "), reply.error()));
      co_return;
    }
    co_await Sleep(250ms);
  }
}

void Conclude(const bench::Results& results) {
  const bench::Json summary = Summarize(results);
  const uint64_t failed = summary["failed"];
  fmt::print("\n{}", bench::DescribeBriefly(summary));
  if (failed > 0) {
    const uint64_t elsewhere =
        failed -
        results.total.Waits(results.struck_node.value_or(SIZE_MAX), bench::kAllKinds).failures();
    fmt::print("Failed        {} requests that were on the killed node, and {} others\n",
               FormatCount(failed - elsewhere), FormatCount(elsewhere));
  }
  if (!Judge(results).ok()) return;
  fmt::print(
      "\nEvery answer was right, and every acknowledged write is still there.\n\n"
      "To start a cluster to play with:\n\n"
      "  {} up --dir /tmp/varve-play\n\n"
      "and then, in another terminal:\n\n"
      "  redis-cli -p 7400 PUT shipment/1 loaded\n"
      "  redis-cli -p 7401 UPDATE shipment/1 delivered\n"
      "  redis-cli -p 7402 HISTORY shipment/1\n",
      program_invocation_name);
}

Task<Status> Demo(DemoOptions options) {
  if (options.length < kShortestDemo) {
    co_return MakeError(ErrorCode::kInvalid, "--length must be at least {}",
                        FormatDuration(kShortestDemo));
  }
  const bench::Scenario scenario = SizeToMachine(options);
  bench::Rig rig(options.rig);
  CO_ASSIGN_OR_RETURN(const bench::Target target, co_await rig.Start());
  Introduce(scenario, rig, options);
  const bench::Narrator narrator(stdout);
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
  return [options] {
    return RunTask(UntilStopped(Demo(*options), Error{ErrorCode::kInvalid, "interrupted"}));
  };
}

}  // namespace varve
