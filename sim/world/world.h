#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "sim/world/random.h"

namespace varve::sim {

class Process;

// True time since the world began. No process can read it.
using WorldTime = std::chrono::nanoseconds;

// How a process's clocks differ from true time.
struct ClockError {
  // The monotonic clock gains this many parts in a million, or loses them if negative.
  int64_t drift_ppm = 0;
  Duration wall_offset{};
};

// Simulated time, and the processes that live in it. One thread runs every event in an order that
// only the seed decides.
class World {
 public:
  // The date when every world begins.
  static constexpr Timestamp kGenesis{1'800'000'000'000'000};

  explicit World(uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // The process lives as long as the world, even after it has crashed. A restart is a new process
  // with the old name.
  Process& AddProcess(std::string name, ClockError error = {});

  WorldTime now() const { return now_; }
  // A new stream, which depends only on the seed, the name, and how many had that name before it.
  // Each component draws from its own, so that a change in one leaves the others' draws alone.
  Random Stream(const std::string& name);
  // The stream for a test's own draws.
  Random& random() { return random_; }

  // Runs `event` outside any process.
  void At(WorldTime when, Callback event);
  void After(WorldTime delay, Callback event) { At(now_ + delay, std::move(event)); }

  // An event must not call these.
  void RunFor(Duration duration);
  // False if `done` has not held within `limit`. It is tested between events.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& done, Duration limit = 1h);

  // A hash of the time of every event so far, and of all that was noted. Equal traces mean equal
  // runs.
  uint64_t trace() const { return trace_; }
  void Note(uint64_t fact) { trace_ = Random(trace_ ^ fact).Next(); }
  uint64_t events_run() const { return events_run_; }

 private:
  struct Event {
    WorldTime when;
    uint64_t order = 0;
    Callback run;
  };

  static bool Later(const Event& a, const Event& b);
  // False, and the time is then `limit`, if no event is due by `limit`.
  bool Step(WorldTime limit);

  uint64_t seed_;
  std::map<std::string, uint64_t> streams_;  // How many have each name.
  Random random_ = Stream("test");
  WorldTime now_{};
  uint64_t trace_ = 0;
  uint64_t events_added_ = 0;
  uint64_t events_run_ = 0;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Event> events_;  // A heap.
};

}  // namespace varve::sim
