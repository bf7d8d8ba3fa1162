#pragma once

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include <boost/intrusive/list.hpp>

#include "base/types.h"

namespace varve {

// Runs bulk work in the time that other threads leave. A thread that is only nice keeps a whole
// core to itself while the others double up on the rest. One under SCHED_IDLE gives way at once,
// but gets nothing on a full machine, and may hold a lock meanwhile. So a watcher gives a thread
// that starves its usual priority back for a while.
//
// Linux allows that only with CAP_SYS_NICE or a raised RLIMIT_NICE. Without, no thread gives way.
class SpareTime {
 public:
  struct Limits {
    // A thread starves if it runs for less than a quarter of one of these.
    Duration watch_interval = 10ms;
    // How long it then keeps its usual priority.
    Duration respite = 1s;
  };

  // Made, used and destroyed by one thread, which must not outlive the SpareTime.
  class Thread : public boost::intrusive::list_base_hook<> {
   public:
    explicit Thread(SpareTime& owner) : owner_(owner) {}
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;
    ~Thread() { StopGivingWay(); }

    // Call it before each piece of work. It costs little if nothing changes.
    void GiveWay();
    // Call it before sleeping, since the watcher cannot tell sleep from starvation.
    void StopGivingWay();

   private:
    friend class SpareTime;

    SpareTime& owner_;
    const pthread_t handle_ = pthread_self();
    const pid_t id_ = gettid();
    bool giving_way_ = false;
    // These change under the owner's mutex.
    std::optional<Duration> used_;  // Its time on a core at the watcher's last look.
    std::atomic<Instant> respite_until_ = kLongAgo;
  };

  explicit SpareTime(Limits limits);
  ~SpareTime();

  bool permitted() const { return permitted_; }

 private:
  void Watch();
  void LookAt(Thread& thread) const;

  const Limits limits_;
  const bool permitted_;

  // No thread holds it while giving way, and the watcher takes no other lock.
  std::mutex mutex_;
  std::condition_variable changed_;
  boost::intrusive::list<Thread> giving_way_;
  bool watching_ = false;
  bool stopping_ = false;
  std::thread watcher_;
};

}  // namespace varve
