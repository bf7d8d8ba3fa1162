#include <thread>

#include <CLI/CLI.hpp>

#include "sim/run/sweep.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  varve::sim::SweepOptions options{.jobs = std::thread::hardware_concurrency()};
  uint64_t first = 1;
  size_t count = 0;
  CLI::App app(
      "Runs Varve clusters under random faults in simulated time, and checks every answer.\n"
      "To follow a run: SPDLOG_LEVEL=debug varve-sim SEED");
  app.option_defaults()->always_capture_default();
  app.add_option("seeds", options.seeds, "Seeds to run");
  app.add_option("--count", count, "Also run this many consecutive seeds");
  app.add_option("--first", first, "The first of those");
  app.add_option("--nodes", options.nodes, "Nodes in each cluster; 0 draws from 1 to 7");
  app.add_flag("--deputies", options.deputies, "Draw deputies in every seed, not one in five");
  app.add_flag("--durable", options.durable,
               "Draw `durability deputies` in every seed, not one in ten");
  app.add_flag("--failing-minio", options.failing_minio,
               "Use a store that may misplace a create, and lets every create replace an object");
  app.add_option("--jobs", options.jobs, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--replay-every", options.replay_every,
                 "Run seeds that this divides twice, and compare their traces")
      ->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after this many failures");
  app.add_option("--most-events", options.most_events, "Fail a seed that takes more events");
  app.add_flag("--require-branches,--require-probes", options.require_branches,
               "Fail if some marked branch is never reached");
  app.add_flag("--excuses", options.show_excuses, "Print what excused each kind of error");
  app.require_option(1, 0);
  CLI11_PARSE(app, argc, argv);

  for (size_t i = 0; i < count; ++i) options.seeds.push_back(first + i);
  return varve::sim::Sweep(options) ? 0 : 1;
}
