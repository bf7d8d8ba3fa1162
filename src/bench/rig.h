// A cluster that lasts for one run, and the machine that it runs on.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "bench/report/report.h"
#include "bench/scenario.h"

namespace varve::bench {

uint64_t MachineMemoryBytes();
// "32 cores of AMD EPYC 7B13, 126 GiB of memory".
std::string DescribeMachine();

struct RigOptions {
  size_t nodes = 16;
  bool floor = false;  // The nodes only reply, so of the options below only their threads count.
  // The rig makes a directory of its own in here. Empty for the system's temporary directory.
  std::filesystem::path parent;
  bool keep = false;
  bool trust_clock = false;
  std::string store_url;  // Empty for a store in that directory.
  Duration store_delay{};
  Duration store_tail{};
  Duration retention = 60s;
  Duration checkpoint_interval = 30s;
  Duration lease = 1s;
  uint32_t deputies = 0;
  bool durable = false;  // As with `--durability deputies`.
  uint64_t cache_memory_bytes = kGiB;
  uint64_t cache_disk_bytes = 0;
  size_t node_threads = 0;  // Zero to share out the cores.
};

// Destroying it stops the nodes and, unless it is to be kept, removes its directory.
class Rig {
 public:
  explicit Rig(RigOptions options) : options_(std::move(options)) {}
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig();

  Task<Result<Target>> Start();

  const std::filesystem::path& directory() const { return directory_; }
  uint64_t FreeDiskBytes() const;
  // What a figure should be quoted with: the hardware, the store, and whether the data fitted.
  Json Describe(const Scenario& scenario) const;

 private:
  Status MakeDirectory();

  RigOptions options_;
  std::filesystem::path directory_;
  std::unique_ptr<LocalCluster> cluster_;
};

}  // namespace varve::bench
