#pragma once

#include <future>
#include <thread>

#include "base/result.h"

namespace varve {

constexpr int kFailure = 1;
constexpr int kBadUsage = 2;

int ExitCodeOf(const Status& outcome);

// Ends the process with the outcome's code, unless it is destroyed within a few seconds. Nothing
// can interrupt a thread that is stuck on a hung disk, and what it uses must not be destroyed.
class ExitDeadline {
 public:
  explicit ExitDeadline(const Status& outcome);
  ExitDeadline(const ExitDeadline&) = delete;
  ExitDeadline& operator=(const ExitDeadline&) = delete;
  ~ExitDeadline();

 private:
  std::promise<void> met_;
  std::thread watcher_;
};

// Ends the process if SIGINT or SIGTERM waits a few seconds for the thread that takes signals,
// which also opens the store and the cache directory. Create it after StopSignals.
class SignalDeadline {
 public:
  SignalDeadline();
  SignalDeadline(const SignalDeadline&) = delete;
  SignalDeadline& operator=(const SignalDeadline&) = delete;
  ~SignalDeadline() { over_.set_value(); }

 private:
  std::promise<void> over_;
  std::jthread watcher_;
};

}  // namespace varve
