#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "net/event_loop.h"

namespace varve {

// Lets one loop, the rider, take its turns on the thread of another, the carrier. An event for the
// rider then wakes at most one thread, and posts between the two wake none. The rider keeps its own
// descriptors, timers and queue, and its callbacks still run one at a time and in order.
//
// Neither loop can hold the other up for long. The rider goes back to its own thread for a while if
// the carrier's turns are long, if the carrier is stuck, or if its own work is heavy.
//
// Create it before either loop is started, and destroy it after both have stopped.
class Ride {
 public:
  struct Limits {
    // The longest that the carrier may work between two of the rider's turns.
    Duration longest_wait = 20ms;
    // How often the rider's own thread looks for a carrier that is stuck.
    Duration watch_interval = 50ms;
    // The rider may take a quarter of the carrier's time, and this much more in a burst.
    Duration longest_burst = 20ms;
    // How long the rider keeps to its own thread once a limit has been passed.
    Duration rest = 1s;
  };

  Ride(EventLoop& rider, EventLoop& carrier, Limits limits);

  // Only the rider may call. It changes threads once its present turn is over. At first it is
  // forbidden to ride.
  void Allow(bool allowed) { allowed_ = allowed; }

 private:
  friend class EventLoop;

  // On the rider's own thread, between turns. If it may ride, returns once that ride is over.
  void TakeIfAllowed();

  // The rest of the calls are on the carrier's thread.

  // False if the rider has work to do. Otherwise its next event will end the carrier's sleep.
  bool PrepareToSleep();
  // For a carrier that goes on to its own work, and gives the rider no turn first.
  void NoteAwake();
  // Readable while the rider has events. Negative if it is on its own thread.
  int descriptor() const { return riding_ ? rider_.poller_.number() : -1; }
  // Gives the rider a turn. `ready` says that its descriptors have events.
  void Carry(bool ready);

  // With `mutex_` held.
  void End(Instant next_ride);

  EventLoop& rider_;
  EventLoop& carrier_;
  const Limits limits_;
  bool allowed_ = false;

  // Held for each of the rider's turns on the carrier, and for changes to the members below.
  std::mutex mutex_;
  std::condition_variable ended_;
  std::atomic<bool> riding_ = false;
  Instant next_ride_ = kLongAgo;
  // When the carrier last left the rider. It is in the far future while the carrier sleeps.
  Instant left_at_;
  // When the rider will have earned the time that it has taken.
  Instant earned_at_;
};

}  // namespace varve
