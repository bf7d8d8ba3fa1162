#include "sim/run/sweep.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <map>
#include <ranges>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "sim/run/simulation.h"

namespace varve::sim {
namespace {

// Written by sim/branches.cmake.
constexpr auto kBranches = std::to_array<std::string_view>({
#include "branches.inc"
});

constexpr rlim_t kCpuSecondsPerNode = 20;
constexpr int kViolationStatus = 3;

// In memory that the seeds' processes share.
struct Tally {
  Totals totals;
  std::array<uint64_t, std::size(kBranches)> seeds_by_branch;
  ErrorTally errors;
};

void Add(Tally& tally, const RunReport& report) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Totals>>>([&](auto i) {
    std::atomic_ref(boost::pfr::get<i>(tally.totals)) += boost::pfr::get<i>(report.totals);
  });
  for (size_t i = 0; i < std::size(kBranches); ++i) {
    if (report.branches.contains(kBranches[i])) ++std::atomic_ref(tally.seeds_by_branch.at(i));
  }
  tally.errors.AddAtomically(report.errors);
}

[[noreturn]] void RunSeed(const SweepOptions& options, uint64_t seed, Tally& tally) {
  const rlimit cpu{kCpuSecondsPerNode * std::max<size_t>(options.nodes, 7), RLIM_INFINITY};
  setrlimit(RLIMIT_CPU, &cpu);
  RunReport report =
      Simulate(seed, options.nodes, options.failing_minio, options.deputies, options.durable);
  if (seed % options.replay_every == 0 &&
      Simulate(seed, options.nodes, options.failing_minio, options.deputies, options.durable)
              .trace != report.trace) {
    report.violations.emplace_back("the seed does not replay");
  }
  if (report.totals.events > options.most_events) {
    report.violations.push_back(fmt::format("it takes {} events, and {} are allowed",
                                            report.totals.events, options.most_events));
  }
  Add(tally, report);
  for (const std::string& violation : report.violations | std::views::take(3)) {
    fmt::print("seed {}: {:.1000}\n", seed, violation);
  }
  // Unlike _exit, this lets the sanitizers look for leaks.
  std::exit(report.violations.empty() ? 0 : kViolationStatus);  // NOLINT(concurrency-mt-unsafe)
}

// Waits for any seed to end, and says whether it passed.
bool Reap(std::map<pid_t, uint64_t>& running) {
  int status = 0;
  const uint64_t seed = running.extract(wait(&status)).mapped();
  if (WIFSIGNALED(status)) {
    fmt::print("seed {}: {}\n", seed, sigdescr_np(WTERMSIG(status)));
  } else if (status != 0 && WEXITSTATUS(status) != kViolationStatus) {
    fmt::print("seed {}: exit status {}\n", seed, WEXITSTATUS(status));
  }
  return status == 0;
}

bool AllBranchesReached(const Tally& tally) {
  for (size_t i = 0; i < std::size(kBranches); ++i) {
    const uint64_t seeds = tally.seeds_by_branch.at(i);
    fmt::print("{:>8} seeds reached {}{}\n", seeds, kBranches[i], seeds == 0 ? "  <- NEVER" : "");
  }
  return std::ranges::count(tally.seeds_by_branch, 0) == 0;
}

}  // namespace

bool Sweep(const SweepOptions& options) {
  void* shared =
      mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  INVARIANT(shared != MAP_FAILED, "there is memory for the tally");
  Tally& tally = *new (shared) Tally{};
  std::map<pid_t, uint64_t> running;
  size_t started = 0;
  size_t failures = 0;
  for (; started < options.seeds.size() && failures < options.most_failures; ++started) {
    std::ignore = std::fflush(stdout);
    const pid_t child = fork();
    INVARIANT(child >= 0, "a process can be started");
    if (child == 0) RunSeed(options, options.seeds[started], tally);
    running[child] = options.seeds[started];
    if (running.size() >= options.jobs && !Reap(running)) ++failures;
  }
  while (!running.empty()) failures += Reap(running) ? 0 : 1;

  if (options.show_excuses) tally.errors.Print();
  const bool covered = !options.require_branches || AllBranchesReached(tally);
  const Totals& totals = tally.totals;
  fmt::print(
      "{} seeds, {} failed: {} requests, {} commits, {} faults, {} epochs, {} checkpoints, "
      "{} events, {} simulated seconds\n",
      started, failures, totals.requests, totals.commits, totals.faults, totals.epochs,
      totals.checkpoints, totals.events, totals.simulated_seconds);
  return failures == 0 && covered;
}

}  // namespace varve::sim
