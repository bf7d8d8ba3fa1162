#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"
#include "net/descriptor.h"

namespace varve {

// What the kernel has counted for one thread, or the rise of that over some time.
struct ThreadUsage {
  ThreadUsage operator-(const ThreadUsage& earlier) const;

  Duration running{};
  Duration queued{};  // Ready to run, but with no core.
  int64_t waits = 0;  // Times that it gave up its core.
  int64_t faults = 0;
};

struct Holdup {
  enum class Cause : uint8_t {
    kWork,     // The thread ran, perhaps in page faults or interrupts.
    kNoCore,   // Other threads had the cores.
    kBlocked,  // It waited for a lock or a disk.
    kHost,     // None of those, so the machine itself did not run.
  };

  // The largest part of a turn's length. `used` covers the turn and a little before it, in which
  // the loop went to sleep `sleeps` times. A late start counts even if the turn was quick.
  static Holdup Of(Duration turn, const ThreadUsage& used, int64_t sleeps);

  Cause cause;
  Duration length;
};

// Counts each turn of an event loop that keeps its clients waiting for over 2 ms, by its cause, and
// logs it at the debug level. Only the loop's thread may make or use it.
class SlowTurns {
 public:
  SlowTurns(std::string thread_name, Instant now);

  void Begin(Instant now) { began_ = now; }
  // The loop has slept for want of work, and should have gone on at `due`.
  void OnSlept(Instant due);
  void End(Instant now);

 private:
  ThreadUsage Read() const;

  const std::string thread_name_;
  const Descriptor schedule_;
  Instant began_;
  Instant read_at_ = kLongAgo;
  ThreadUsage last_ = Read();
  int64_t sleeps_ = 0;
};

}  // namespace varve
