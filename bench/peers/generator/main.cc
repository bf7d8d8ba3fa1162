// The load generator. It lives as long as one cluster, so that it knows every write. Each line of
// its input is a step in JSON, and it answers each with a line of figures.
#include <CLI/CLI.hpp>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "generator/worker.h"

namespace varve::peers {
namespace {

using nlohmann::json;

const std::map<std::string, MakeDriver*> kDrivers = {
    {"varve", MakeVarveDriver},     {"valkey", MakeValkeyDriver},
    {"kvrocks", MakeKvrocksDriver}, {"postgresql", MakePostgresDriver},
    {"mongodb", MakeMongoDriver},   {"etcd", MakeEtcdDriver}};
const std::map<std::string, Job> kJobs = {{"load", Job::kLoad},
                                          {"write", Job::kWrite},
                                          {"read", Job::kRead},
                                          {"scan", Job::kScan},
                                          {"scan-keys", Job::kScanKeys}};
const std::map<std::string, When> kWhens = {
    {"recent", When::kRecent}, {"latest", When::kLatest}, {"past", When::kPast}};

void Describe(Crew& crew, const json& given, const Ledger& ledger) {
  crew.duty = {kJobs.at(given.at("job")), kWhens.at(given.at("when")), ledger.loaded_at()};
  given.at("ports").get_to(crew.ports);
  crew.connections = given.at("connections");
  crew.depth = given.at("depth");
  crew.value_bytes =
      std::clamp<uint32_t>(given.at("value_bytes"), Values::kMinBytes, Values::kMaxBytes);
  if (given.at("keys").is_null()) {
    crew.popularity.emplace(ledger.rows(), crew.duty.writes() ? 0.7 : 0.99);
  } else {
    crew.next_key = given["keys"].at(0).get<uint32_t>();
    crew.end_key = given["keys"].at(1);
  }
}

json RunAll(std::deque<Worker>& workers, double length_seconds) {
  const auto length = std::chrono::duration_cast<Duration>(length_seconds * 1s);
  std::vector<std::future<Worker::Outcome>> outcomes;
  outcomes.reserve(workers.size());
  for (Worker& worker : workers) {
    outcomes.push_back(std::async(std::launch::async, &Worker::Run, &worker, length));
  }
  Tally tally;
  size_t stranded = 0;
  double reads = 0;
  double writes = 0;
  double seconds = 0;
  double busiest_seconds = 0;
  for (auto& future : outcomes) {
    const Worker::Outcome outcome = future.get();
    tally.Merge(outcome.tally);
    stranded += outcome.stranded;
    reads += outcome.reads;
    writes += outcome.writes;
    seconds = std::max(seconds, outcome.seconds);
    busiest_seconds = std::max(busiest_seconds, outcome.cpu_seconds);
  }
  const Histogram& waits = tally.reads > 0 ? tally.read_waits : tally.write_waits;
  return {{"reads", reads / seconds},
          {"writes", writes / seconds},
          {"p99_ms", waits.PercentileMs(0.99)},
          {"generator_busy", busiest_seconds / seconds},
          {"stranded", stranded},
          {"faults", tally.faults},
          {"first_fault", tally.first_fault}};
}

json RunStep(const json& step, MakeDriver make_driver, size_t threads, Ledger& ledger,
             SplitMix& random) {
  std::deque<Crew> crews;
  for (const json& given : step.at("crews")) Describe(crews.emplace_back(), given, ledger);
  const double write_share = step.at("write_share");
  std::deque<Worker> workers;
  // To keep a share, each thread needs both readers and writers.
  for (const Crew& crew : crews) {
    if (write_share > 0) threads = std::min<size_t>(threads, crew.connections);
  }
  while (workers.size() < threads) {
    workers.emplace_back(write_share, step.at("may_strand").get<bool>());
  }
  size_t dealt = 0;
  for (Crew& crew : crews) {
    for (size_t i = 0; i < crew.connections; ++i) {
      const uint16_t port = crew.ports[i * crew.ports.size() / crew.connections];
      workers[dealt++ % threads].Connect(make_driver, port, crew, ledger, random.Next());
    }
  }
  if (const double warm_up = step.at("warm_up"); warm_up > 0) {
    if (json warming = RunAll(workers, warm_up); warming["faults"] > 0) return warming;
  }
  json figures = RunAll(workers, step.at("seconds"));
  if (crews.front().duty.job == Job::kLoad) ledger.MarkLoaded();
  return figures;
}

int Main(int argc, char** argv) {
  std::string protocol;
  uint32_t rows = 0;
  uint64_t seed = 0;
  size_t threads = 0;
  CLI::App app("Loads one cluster and checks its answers. bench/compare runs it.");
  app.add_option("--protocol", protocol)->required()->check(CLI::IsMember(kDrivers));
  app.add_option("--rows", rows)->required()->check(CLI::Range(50'000, 999'999'999));
  app.add_option("--seed", seed)->required();
  app.add_option("--threads", threads)->required()->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  Ledger ledger(rows, seed);
  SplitMix random(seed);
  for (std::string line; std::getline(std::cin, line);) {
    const json figures =
        RunStep(json::parse(line), *kDrivers.at(protocol), threads, ledger, random);
    std::cout << figures.dump(-1, ' ', false, json::error_handler_t::replace) << '\n' << std::flush;
  }
  return 0;
}

}  // namespace
}  // namespace varve::peers

int main(int argc, char** argv) try {
  return varve::peers::Main(argc, argv);
} catch (const std::exception& error) {
  varve::peers::Quit(error.what());
}
