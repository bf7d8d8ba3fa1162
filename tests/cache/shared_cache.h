#pragma once

#include <deque>

#include <gmock/gmock.h>

#include "sim/world/sandbox.h"
#include "sim/world/sim_disk.h"
#include "sim/world/sim_network.h"
#include "tests/cache/pieces.h"

namespace varve {

inline constexpr uint64_t kUnit = 16 * kKiB;
inline constexpr uint64_t kUnits = 64;

// Caches with no memory, in one simulated network.
class SharedCacheTest : public testing::Test {
 protected:
  struct Host {
    sim::Process* process = nullptr;
    std::unique_ptr<Store> store;
    std::unique_ptr<Transport> transport;
    sim::SimDisk* disk = nullptr;
    std::unique_ptr<Cache> cache;
  };

  SharedCacheTest() {
    box_.objects().Write(NameOf(table_), ContentOf(table_));
    box_.objects().Write(NameOf(blob_), ContentOf(blob_));
  }
  void TearDown() override {
    for (const Host& host : hosts_) host.process->Crash();
  }

  void AddHosts(size_t count, uint64_t disk_bytes = kGiB, const std::vector<Piece>& tables = {}) {
    while (count-- > 0) {
      const std::string& name = names_.emplace_back(fmt::format("n{}", hosts_.size()));
      Host& host = hosts_.emplace_back(&box_.world().AddProcess(name));
      host.store = box_.objects().Connect(*host.process);
      host.transport = network_.Listen(*host.process);
      auto disk = disk_bytes > 0 ? std::make_unique<sim::SimDisk>(disk_bytes) : nullptr;
      host.disk = disk.get();
      host.cache = Cache::Over(*host.store, kCluster,
                               {.memory_bytes = 0,
                                .disk_unit_bytes = unit_bytes_,
                                .peers = {host.transport.get(), &host.process->executor(), name},
                                .tuning = tuning_},
                               std::move(disk));
      host.cache->ExpectTables(tables);
    }
    for (const Host& host : hosts_) host.cache->SetMembers(names_, {});
    box_.RunFor(2s);
  }
  void SetLeader(size_t leader) {
    for (const Host& host : hosts_) host.cache->SetMembers(names_, names_[leader]);
  }
  void ExpectTable() {
    for (const Host& host : hosts_) host.cache->ExpectTables({table_});
  }

  Future<Result<Bytes>> StartRead(size_t host, const Piece& piece) {
    return RunOn(hosts_[host].process->executor(),
                 [&cache = *hosts_[host].cache, piece] { return FindOrLoad(cache, piece); });
  }
  void Read(size_t host, const Piece& piece) {
    const Result<Bytes> bytes = box_.Run(StartRead(host, piece));
    EXPECT_TRUE(bytes.ok() && *bytes == ContentOf(piece));
  }
  // Reads a block of each unit, and gives the time that it took.
  Duration ReadTable(size_t host) {
    const Instant began = Now();
    for (uint64_t unit = 0; unit < kUnits; ++unit) Read(host, Part(table_, unit * kUnit, 100));
    return Elapsed(began, Now());
  }
  // The gets that the store has seen since the last call.
  uint64_t NewGets() {
    box_.RunFor(100ms);
    const uint64_t gets = box_.objects().requests(sim::StoreOp::kGet);
    return gets - std::exchange(gets_, gets);
  }

  sim::Sandbox box_;
  sim::SimNetwork network_{box_.world()};
  const Piece table_ = WholeObject(1, kUnits* kUnit);
  const Piece blob_ = WholeObject(2, kUnits* kUnit, ObjectKind::kBlob);
  std::vector<std::string> names_;
  std::deque<Host> hosts_;
  uint64_t gets_ = 0;
  uint64_t unit_bytes_ = kUnit;
  CopyTuning tuning_;
};

}  // namespace varve
