#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>

namespace varve::client {

// Shows on standard error how far some work has come: redrawn in place on a terminal, and otherwise
// as a line every few seconds. Its destructor leaves a last line with the count, time and rate.
class ProgressBar {
 public:
  // `unit` is a plural noun; "bytes" are shown as sizes. A `total` of 0 means that it is unknown.
  ProgressBar(std::string label, std::string unit, uint64_t total);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Any thread may call this. It reads the clock, so call it for batches, not for single rows.
  void Add(uint64_t amount);
  // Takes the bar off a terminal, and leaves no last line.
  void Erase();

 private:
  using Clock = std::chrono::steady_clock;

  std::string Amount(uint64_t amount) const;
  void Draw(bool last) const;

  const std::string label_;
  const std::string unit_;
  const uint64_t total_;
  const bool terminal_;
  const Clock::time_point start_ = Clock::now();

  std::mutex mutex_;
  uint64_t done_ = 0;
  Clock::time_point drawn_ = start_;
  bool erased_ = false;
};

// With commas between the thousands: "40,000,000".
std::string FormatCount(uint64_t count);

}  // namespace varve::client
