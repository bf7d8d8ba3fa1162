#include <algorithm>
#include <fstream>
#include <map>
#include <memory>

#include "base/logging.h"
#include "bench/harrowgate.h"
#include "bench/report/merge.h"
#include "bench/rig.h"
#include "cli/client_options.h"
#include "cli/options.h"
#include "cli/subcommands.h"
#include "net/stop_signals.h"
#include "store/open_store.h"

namespace varve {
namespace {

using bench::Dataset;
using bench::Fault;
using bench::Scenario;

constexpr const char* kOwnCluster = "Its own cluster";

struct BenchOptions {
  Scenario scenario;
  bench::RigOptions rig;
  ClientOptions client;
  bool own_cluster = true;
  bool only_given_nodes = false;
  bool fit_documents = true;
  double rate_factor = 1;
  bool json = false;
  std::vector<std::string> reports;  // To merge, instead of running.
};

// The literal reading of 3 TB, at a tenth of the rates: every value is a document.
void ChooseWholeRecords(BenchOptions& options) {
  Scenario& scenario = options.scenario;
  scenario.rows = scenario.scans = 0;
  scenario.document_share = 1;
  scenario.reads_per_s /= 10;
  scenario.writes_per_s /= 10;
  options.rig.retention = 10s;
  options.rig.checkpoint_interval = 5s;
}

// One for every hundredth shipment, or as many as fill a quarter of the disk that the rows leave.
// The rest of it is for old versions and compaction.
uint64_t DocumentsThatFit(const Scenario& scenario, uint64_t free_bytes) {
  const uint64_t wanted = scenario.document_share < 1 ? scenario.rows / 100 : 400'000;
  const uint64_t room =
      free_bytes - std::min(free_bytes, scenario.rows * Dataset::kMeanShipmentBytes);
  return std::max(std::min(wanted, room / 4 / Dataset::kMeanDocumentBytes), scenario.share.count);
}

Task<Result<bench::Target>> FindCluster(const BenchOptions& options) {
  const std::vector<std::string>& given = options.client.nodes;
  // Floor servers know nothing of each other, and have no password or TLS.
  if (options.scenario.floor) co_return bench::Target{.addresses = given};
  bench::Target target;
  CO_ASSIGN_OR_RETURN(target.credentials, options.client.LoadCredentials());
  client::Client client(given, target.credentials);
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await client.Discover());
  target.credentials = client.credentials();
  for (const client::NodeEntry& node : nodes) target.addresses.push_back(node.address);
  if (nodes.empty()) co_return Error{ErrorCode::kUnavailable, "the cluster lists no live nodes"};
  if (options.only_given_nodes) target.addresses = given;
  co_return target;
}

void PrintReport(const bench::Json& summary, bool json) {
  Print(stdout, json ? summary.dump(2, ' ', false, bench::Json::error_handler_t::replace) + "\n"
                     : "\n" + bench::Describe(summary));
}

Result<bench::Results> ReadReport(const std::string& path) {
  const auto report = bench::Json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
  const auto packed = report.find("measurements");
  if (packed != report.end() && packed->is_string()) {
    return bench::Unpack(packed->get<std::string>());
  }
  return Error{ErrorCode::kInvalid, "it is not the --json report of one of several drivers"};
}

Status MergeReports(const BenchOptions& options) {
  std::vector<bench::Results> drivers;
  for (const std::string& path : options.reports) {
    Result<bench::Results> driver = ReadReport(path);
    if (!driver.ok()) return MakeError(ErrorCode::kInvalid, "{}: {}", path, driver.error().message);
    drivers.push_back(*std::move(driver));
  }
  const auto [first, last] = std::ranges::minmax_element(drivers, {}, &bench::Results::timed_from);
  const std::string starts =
      fmt::format("{}, which started within {} ms by their own clocks", drivers.size(),
                  (last->timed_from - first->timed_from) / 1ms);
  ASSIGN_OR_RETURN(const bench::Results results, bench::Merge(std::move(drivers)));
  bench::Json summary = Summarize(results);
  summary["scenario"]["driver"] = nullptr;
  summary["setting"] = {{"drivers", starts}};
  PrintReport(summary, options.json);
  return Judge(results);
}

Task<Status> Bench(BenchOptions options) {
  Scenario& scenario = options.scenario;
  if (options.fit_documents) scenario.documents = DocumentsThatFit(scenario, UINT64_MAX);
  CO_RETURN_IF_ERROR(Validate(scenario, options.own_cluster));
  const bench::Narrator narrator(options.json ? stderr : stdout);
  bench::Rig rig(options.rig);
  CO_ASSIGN_OR_RETURN(const bench::Target target,
                      co_await (options.own_cluster ? rig.Start() : FindCluster(options)));
  if (options.own_cluster) {
    narrator.Say(fmt::format("Started {} nodes in {}, from {}.", target.addresses.size(),
                             rig.directory().native(), target.addresses.front()));
    if (options.fit_documents) scenario.documents = DocumentsThatFit(scenario, rig.FreeDiskBytes());
  }
  CO_ASSIGN_OR_RETURN(const bench::Results results,
                      co_await RunHarrowgate(scenario, target, narrator));
  bench::Json summary = Summarize(results);
  summary["setting"] = options.own_cluster ? rig.Describe(scenario)
                                           : bench::Json{{"driver", bench::DescribeMachine()}};
  // The other drivers' requests cost the nodes too.
  if (scenario.share.count > 1) summary["follower_us_per_request"] = nullptr;
  if (options.json && scenario.share.count > 1) summary["measurements"] = Pack(results);
  PrintReport(summary, options.json);
  co_return Judge(results);
}

template <typename T>
CLI::Option* AddNumber(CLI::App& group, const std::string& flag, T& value, double least,
                       double most, const std::string& help) {
  return group.add_option(flag, value, help)
      ->check(CLI::Range(static_cast<T>(least), static_cast<T>(most)).description(""))
      ->capture_default_str()
      ->type_name("N");
}

void AddLoadOptions(CLI::App& group, BenchOptions& options) {
  Scenario& scenario = options.scenario;
  AddNumber(group, "--rows", scenario.rows, 0, Dataset::kMaxKeys, "Shipments to load");
  AddNumber(group, "--documents", scenario.documents, 0, Dataset::kMaxKeys, "Documents to load")
      ->default_str("rows/100, if the disk allows");
  group.add_flag("--sparse-documents", scenario.sparse_documents,
                 "Make them mostly zeros, which bench/blob_server need not hold");
  AddNumber(group, "--audit-share", scenario.audit_share, 1e-6, 1,
            "The part of them that the final check reads");
  AddNumber(group, "--reads", scenario.reads_per_s, 0, 1e7, "Reads a second");
  AddNumber(group, "--writes", scenario.writes_per_s, 0, 1e7, "Writes a second");
  AddNumber(group, "--rate", options.rate_factor, 1e-4, 20, "Multiplies both of those");
  AddNumber(group, "--document-share", scenario.document_share, 0, 1,
            "The part of them that is for documents");
  AddNumber(group, "--connections", scenario.connections, 1, 1e6, "Reading connections");
  group.add_option("--deadlines", scenario.deadlines, "What each write carries")
      ->check(CLI::IsMember({"none", "maxts", "notafter"}))
      ->capture_default_str();
  group.add_flag("--avoid-leader", scenario.avoid_leader,
                 "Send all of it to the nodes that do not lead at the start");
  group.add_flag("!--no-route", scenario.route, "Never send a read to the owner of its key");
  AddNumber(group, "--scans", scenario.scans, 0, 64, "Pinned scans that run at once");
  AddNumber(group, "--scan-rows", scenario.scan_rows, 1, Dataset::kMaxKeys, "Keys in each scan")
      ->default_str("rows/4");
  AddDuration(group, "--scan-length", scenario.scan_length, "How long each scan is paced to take");
  AddDuration(group, "--warm-up", scenario.warm_up, "Load that is checked but not timed");
  AddDuration(group, "--length", scenario.length, "Load that is timed");
  group.add_option("--seed", scenario.seed, "Decides all values; random by default")
      ->type_name("N");
  AddNumber(group, "--threads", scenario.threads, 1, 256, "The generator's threads for rows")
      ->default_str("by the rate and the cores");
}

void AddUnevenOptions(CLI::App& group, Scenario& scenario) {
  AddNumber(group, "--hot-key-share", scenario.hot_key_share, 0, 1,
            "The part of reads and writes that is for one shipment");
  AddNumber(group, "--burst", scenario.burst, 1, 10,
            "The rate in the first tenth of each second, as a multiple of the mean");
  AddNumber(group, "--busy-node-weight", scenario.busy_node_weight, 1, 64,
            "The last node takes as much of the load as this many others");
  group.add_flag("--shared-connections", scenario.shared_connections,
                 "Send writes and documents over the reading connections too");
}

void AddFaultOptions(CLI::App& group, Scenario& scenario) {
  const std::map<std::string, Fault> faults = {{"kill-leader", Fault::kKillLeader},
                                               {"pause-leader", Fault::kPauseLeader},
                                               {"kill-follower", Fault::kKillFollower},
                                               {"pause-follower", Fault::kPauseFollower},
                                               {"stepdown", Fault::kStepDown}};
  const auto choose = [&scenario, faults](const std::string& name) {
    scenario.fault = faults.at(name);
  };
  group.add_option_function<std::string>("--fault", choose, "What to do")
      ->check(CLI::IsMember(faults));
  AddDuration(group, "--fault-at", scenario.fault_at, "When, after the warm-up")
      ->default_str("halfway");
  AddDuration(group, "--pause-length", scenario.pause_length, "How long a follower is paused");
}

void AddRigOptions(CLI::App& group, bench::RigOptions& rig) {
  AddNumber(group, "--nodes", rig.nodes, 1, 64, "How many nodes to start");
  group.add_option("--dir", rig.parent, "Where to make the run's directory, instead of $TMPDIR")
      ->type_name("DIR");
  group.add_flag("--keep", rig.keep, "Leave that directory, with the store and the logs");
  group.add_flag("--trust-clock", rig.trust_clock, "As for `varve serve`");
  AddDeputiesOption(group, rig.deputies);
  AddDurabilityOption(group, rig.durable);
  group.add_option("--store", rig.store_url, "Another store, such as s3://bucket/prefix")
      ->type_name("URL");
  AddDuration(group, "--store-delay", rig.store_delay, "Added to each store request");
  AddDuration(group, "--store-tail", rig.store_tail, "Makes that a median, and this its p99");
  AddDuration(group, "--retention", rig.retention, "As for `varve init`");
  AddDuration(group, "--checkpoint-interval", rig.checkpoint_interval, "As for `varve init`");
  AddDuration(group, "--lease", rig.lease, "As for `varve init`");
  AddSize(group, "--cache-memory", rig.cache_memory_bytes, "For each node");
  AddSize(group, "--cache-disk", rig.cache_disk_bytes, "For each node");
  AddNumber(group, "--node-threads", rig.node_threads, 1, 256, "Each node's serving threads")
      ->default_str("by the cores");
}

void AddRunningClusterOptions(CLI::App& group, BenchOptions& options) {
  Scenario& scenario = options.scenario;
  AddClientOptions(group, options.client);
  // This overwrites keys, so only the command line may point it at a cluster.
  group.get_option("--node")->envname("")->default_str("");
  AddNumber(group, "--drivers", scenario.share.count, 1, 1000,
            "How many machines share the load, all with the same options and --seed");
  AddNumber(group, "--driver", scenario.share.index, 0, 999, "Which of them this is, from 0");
  group.add_flag("--only-given-nodes", options.only_given_nodes,
                 "Send nothing to the cluster's other nodes");
  AddNumber(group, "--rerun", scenario.rerun, 0, 1e9,
            "Use the data that the last run left, with its --seed; count up from 1");
  AddDuration(group, "--network-round-trip", scenario.network_round_trip,
              "As measured; added to every limit on waits");
  AddDuration(group, "--store-round-trip", scenario.store_round_trip,
              "As measured; added to the limits for writes and documents");
}

// Fills in the defaults that depend on other options.
Status Complete(const CLI::App& command, BenchOptions& options) {
  const auto given = [&](const char* flag) { return command.count(flag) > 0; };
  Scenario& scenario = options.scenario;
  options.own_cluster = !given("--node");
  options.rig.floor = scenario.floor;
  options.fit_documents = !given("--documents") && scenario.document_share > 0;
  if (!given("--document-share") && given("--documents") && scenario.documents == 0) {
    scenario.document_share = 0;
  }
  if (!given("--deputies"))
    options.rig.deputies = DefaultDeputies(options.rig.store_url, options.rig.durable);
  scenario.reads_per_s *= options.rate_factor;
  scenario.writes_per_s *= options.rate_factor;
  scenario.store_round_trip += options.rig.store_delay;
  if (!given("--scan-rows")) scenario.scan_rows = (scenario.rows + 3) / 4;
  if (!given("--fault-at")) scenario.fault_at = scenario.length / 2;
  if (!given("--seed")) scenario.seed = std::random_device()();
  if (!given("--seed") && scenario.share.count > 1) {
    return Error{ErrorCode::kInvalid, "several drivers need the same --seed"};
  }
  if (scenario.rerun > 0 && options.own_cluster && options.rig.store_url.empty()) {
    return Error{ErrorCode::kInvalid, "--rerun needs the last run's data: give --store or --node"};
  }
  if (scenario.fault != Fault::kNone && options.own_cluster && options.rig.nodes < 2) {
    return Error{ErrorCode::kInvalid, "--fault needs at least two nodes"};
  }
  RETURN_IF_ERROR(CheckDelays(options.rig.store_delay, options.rig.store_tail));
  for (const CLI::Option* option : command.get_option_group(kOwnCluster)->get_options()) {
    if (options.own_cluster || option->count() == 0) continue;
    return MakeError(ErrorCode::kInvalid,
                     "{} is for a cluster that the benchmark starts, not with --node",
                     option->get_name());
  }
  return kOk;
}

}  // namespace

Action DefineBench(CLI::App& command) {
  auto options = std::make_shared<BenchOptions>();
  command.add_option("job", "Harrowgate's peak hour: reads, writes and scans, all checked")
      ->check(CLI::IsMember({"harrowgate"}))
      ->required();
  // First, so that the options after it override what it chooses.
  const auto choose = [options](const std::string& profile) {
    if (profile == "whole-records") ChooseWholeRecords(*options);
  };
  command
      .add_option_function<std::string>("--profile", choose,
                                        "Rows with documents, or only 75 KB values")
      ->check(CLI::IsMember({"peak", "whole-records"}));
  command.add_flag("--floor", options->scenario.floor,
                   "Offer the load to servers that only reply, and check nothing");
  command.add_flag("--json", options->json, "Print the result as JSON, and the rest on stderr");
  command
      .add_option("--merge", options->reports,
                  "Run nothing, and make one report of all drivers' --json reports")
      ->check(CLI::Validator(CLI::ExistingFile).description(""))
      ->type_name("FILE");
  AddLoadOptions(*command.add_option_group("The load"), *options);
  AddUnevenOptions(*command.add_option_group("An uneven load"), options->scenario);
  AddFaultOptions(*command.add_option_group("A fault part way"), options->scenario);
  AddRigOptions(*command.add_option_group(kOwnCluster), options->rig);
  AddRunningClusterOptions(*command.add_option_group("A running cluster"), *options);
  return [options, &command]() -> Status {
    if (!options->reports.empty()) return MergeReports(*options);
    RETURN_IF_ERROR(Complete(command, *options));
    return RunTask(UntilStopped(Bench(*options), Error{ErrorCode::kInvalid, "interrupted"}));
  };
}

}  // namespace varve
