#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"

namespace varve::bench {

// What the answers so far have shown, over all keys. Any thread may use it.
class Observations {
 public:
  // The floor's answers mean nothing, so none of them is wrong.
  explicit Observations(bool floor = false) : floor_(floor) {}

  bool floor() const { return floor_; }

  // The newest commit known to have happened. A LATEST read that is sent now must see it.
  Timestamp acknowledged() const { return acknowledged_; }
  // The newest timestamp committed or read at. A write that is sent now must commit above it.
  Timestamp closed() const { return closed_; }

  void NoteCommit(Timestamp ts) {
    Raise(closed_, ts);
    Raise(acknowledged_, ts);
  }
  void NoteRead(Timestamp ts) { Raise(closed_, ts); }

  // Whether some write got no definite answer.
  bool doubt() const { return doubt_; }
  void NoteDoubt() { doubt_ = true; }

  void NoteWrong(std::string how) {
    if (floor_) return;
    const std::scoped_lock lock(mutex_);
    if (++wrong_answers_ <= kExamples) examples_.push_back(std::move(how));
  }
  uint64_t wrong_answers() const { return wrong_answers_; }
  // How the first few answers were wrong.
  std::vector<std::string> examples() const {
    const std::scoped_lock lock(mutex_);
    return examples_;
  }

 private:
  static constexpr uint64_t kExamples = 20;

  static void Raise(std::atomic<Timestamp>& mark, Timestamp ts) {
    Timestamp seen = mark;
    while (seen < ts && !mark.compare_exchange_weak(seen, ts)) {
    }
  }

  const bool floor_;
  std::atomic<Timestamp> acknowledged_;
  std::atomic<Timestamp> closed_;
  std::atomic<bool> doubt_ = false;
  std::atomic<uint64_t> wrong_answers_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::string> examples_;
};

}  // namespace varve::bench
