// Steps that many stories share.
#pragma once

#include <algorithm>

#include "log/record.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {

inline constexpr Settings kShortRetention{.retention = 1s, .checkpoint_interval = 1h};
inline constexpr Settings kConstantCycles{.retention = 1s, .checkpoint_interval = 100ms};

inline std::string Shipment(int number) { return fmt::format("shipment/{:04}", number); }

// A value that goes to a blob.
inline std::string Large(char fill, size_t bytes = 8 * kKiB) {
  std::string value(bytes, fill);
  return value;
}

inline Commit Increment(std::string key, std::string token = "") {
  return {.ops = {{.kind = OpKind::kIncrement, .key = std::move(key), .delta = 1}},
          .token = std::move(token)};
}

inline StoreFilter Creates(std::string prefix, const TestNode& by, size_t limit = SIZE_MAX) {
  return {StoreOp::kCreate, std::move(prefix), by.name(), limit};
}

inline void WaitUntilCaught(TestCluster& cluster, const SimStore::Trap& trap) {
  cluster.WaitUntil([&] { return !trap.caught().empty(); }, "a request to be caught");
}

inline void WaitUntilCollected(TestCluster& cluster, const std::string& name) {
  cluster.WaitUntil([&] { return !cluster.store().Read(name); }, name + " to be collected");
}

// Long enough for collection to stop waiting for any node.
inline void CollectWithoutStragglers(TestCluster& cluster) {
  for (int i = 0; i < 2; ++i) {
    cluster.Cycle();
    cluster.RunFor(Tuning().retire_patience + 1s);
  }
  cluster.Cycle();
}

// Removes every root but the newest.
inline void LoseOldRoots(TestCluster& cluster) {
  std::vector<std::string> roots = cluster.store().Names("roots/");
  roots.pop_back();
  for (const std::string& name : roots) cluster.store().Remove(name);
}

inline int64_t EpochOf(const TestNode& node) { return node.view()->leadership->epoch.number; }

// Starts every node afresh, so that each has only what the store holds.
inline void RestartAll(TestCluster& cluster) {
  for (TestNode& node : cluster.nodes()) node.Kill();
  for (TestNode& node : cluster.nodes()) node.Restart();
  cluster.CatchUp();
}

// Holds each task at each pause point for a random time, half of the time.
inline void StallAtRandom(TestCluster& cluster, Duration longest) {
  cluster.hooks().SetStalls([&random = cluster.world().random(), longest](Process&) {
    return random.Chance(0.5) ? random.Spread(1ms, longest) : Duration();
  });
}

inline size_t CountPins(TestNode& node) {
  return node.Connect().Call([](Session& session) { return session.Pins(); }).get()->size();
}

}  // namespace varve::sim
