#include "bench/rig.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "base/quantities.h"
#include "net/descriptor.h"
#include "net/resources.h"

namespace varve::bench {

uint64_t MachineMemoryBytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

std::string DescribeMachine() {
  std::string processor = "an unnamed processor";
  std::ifstream cpuinfo("/proc/cpuinfo");
  for (std::string line; std::getline(cpuinfo, line);) {
    if (line.starts_with("model name")) processor = line.substr(line.find(": ") + 2);
  }
  return fmt::format("{} cores of {}, {} of memory", UsableCores(), processor,
                     FormatSize(MachineMemoryBytes()));
}

Rig::~Rig() {
  cluster_.reset();
  std::error_code nobody_to_tell;
  if (!options_.keep && !directory_.empty()) {
    std::filesystem::remove_all(directory_, nobody_to_tell);
  }
}

Status Rig::MakeDirectory() {
  std::error_code error;
  const auto parent =
      options_.parent.empty() ? std::filesystem::temp_directory_path(error) : options_.parent;
  if (!error) std::filesystem::create_directories(parent, error);
  std::string path = parent / "varve-XXXXXX";
  if (error || mkdtemp(path.data()) == nullptr) {
    const std::string cause = error ? error.message() : SystemMessage();
    return MakeError(ErrorCode::kInvalid, "cannot make a directory in {}: {}",
                     parent.empty() ? "$TMPDIR" : Quoted(parent.native()), cause);
  }
  directory_ = path;
  return kOk;
}

Task<Result<Target>> Rig::Start() {
  CO_RETURN_IF_ERROR(MakeDirectory());
  if (options_.node_threads == 0) {
    // The generator and the nodes' other threads need the other half.
    options_.node_threads = std::clamp<size_t>(UsableCores() / 2 / options_.nodes, 1, 4);
  }
  LocalClusterOptions options{
      .directory = directory_,
      .nodes = options_.nodes,
      .store_url = options_.store_url,
      .init_arguments = {"--retention=" + FormatDuration(options_.retention),
                         "--checkpoint-interval=" + FormatDuration(options_.checkpoint_interval),
                         "--lease=" + FormatDuration(options_.lease),
                         fmt::format("--deputies={}", options_.deputies)},
      .serve_arguments = {fmt::format("--cache-memory={}", options_.cache_memory_bytes),
                          fmt::format("--cache-disk={}", options_.cache_disk_bytes),
                          "--store-delay=" + FormatDuration(options_.store_delay),
                          "--store-tail=" + FormatDuration(options_.store_tail)},
      // Its data is made up, so a power cut can lose nothing of value.
      .environment = {"VARVE_ACCEPT_NO_JOURNAL=yes"},
      .floor = options_.floor};
  if (options_.trust_clock) options.serve_arguments.emplace_back("--trust-clock");
  if (options_.durable) {
    options.init_arguments.emplace_back("--durability=deputies");
    options.with_log_directories = true;
  }
  if (options_.floor) options.serve_arguments.clear();
  options.serve_arguments.push_back(fmt::format("--threads={}", options_.node_threads));
  CO_ASSIGN_OR_RETURN(cluster_, co_await LocalCluster::Start(options));
  Target target{.own = cluster_.get()};
  for (const Address& node : cluster_->addresses()) target.addresses.push_back(node.ToString());
  co_return target;
}

uint64_t Rig::FreeDiskBytes() const {
  std::error_code unknown_means_plenty;
  return std::filesystem::space(directory_, unknown_means_plenty).available;
}

Json Rig::Describe(const Scenario& scenario) const {
  std::string cluster = fmt::format("{} nodes beside the generator, with --threads {}",
                                    options_.nodes, options_.node_threads);
  if (options_.trust_clock && !options_.floor) cluster += " --trust-clock";
  if (options_.deputies > 0) cluster += fmt::format(" and {} deputies", options_.deputies);
  if (options_.durable) cluster += ", with --durability deputies";
  Json setting = {{"machine", DescribeMachine()}, {"cluster", cluster}};
  if (options_.floor) return setting;
  const uint64_t data = (scenario.rows * Dataset::kMeanShipmentBytes) +
                        (scenario.documents * Dataset::kMeanDocumentBytes);
  const auto verb = [&](uint64_t room) { return data <= room ? "fits" : "does not fit"; };
  std::string caches =
      fmt::format("{} of data {} in a node's {} of memory", FormatSize(data),
                  verb(options_.cache_memory_bytes), FormatSize(options_.cache_memory_bytes));
  if (options_.cache_disk_bytes > 0) {
    caches += fmt::format(", {} in its {} of disk", verb(options_.cache_disk_bytes),
                          FormatSize(options_.cache_disk_bytes));
  }
  const uint64_t memory = MachineMemoryBytes();
  caches +=
      fmt::format(", and {} in the page cache",
                  verb(memory - std::min(memory, options_.nodes * options_.cache_memory_bytes)));
  std::string store = options_.store_url.empty() ? "a directory" : options_.store_url;
  if (options_.store_delay > 0s) store += ", delayed by " + FormatDuration(options_.store_delay);
  if (options_.store_tail > 0s) store += ", with a p99 of " + FormatDuration(options_.store_tail);
  setting["store"] = store;
  setting["caches"] = caches;
  return setting;
}

}  // namespace varve::bench
