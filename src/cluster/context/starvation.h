#pragma once

#include <algorithm>

#include "base/types.h"

namespace varve {

// Whether a thread gets to run, by how late it wakes from short sleeps. Lateness builds up a debt
// only while the thread runs for under a third of the time.
class Starvation {
 public:
  static constexpr Duration kSleep = 20ms;

  // A sleep of kSleep has taken this long.
  void OnWoken(Duration slept) {
    const Duration late = std::min(slept - kSleep, kMostForOnePause);
    debt_ = std::clamp<Duration>(debt_ + late - 2 * kSleep, 0s, 2 * kMostForOnePause);
    prompt_for_ = late > 3 * kSleep ? 0s : prompt_for_ + slept;
  }

  // One pause, however long, is not enough for this.
  bool starved() const { return debt_ > kMostForOnePause * 3 / 2; }
  // Any recent wait for a core says that this machine, and perhaps all, are overloaded.
  bool held_up() const { return prompt_for_ < kMemory; }

 private:
  static constexpr Duration kMostForOnePause = 1s;
  static constexpr Duration kMemory = 5s;

  Duration debt_{};
  Duration prompt_for_ = kMemory;
};

}  // namespace varve
