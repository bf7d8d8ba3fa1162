#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "base/types.h"

namespace varve {

// Waits, to the microsecond or to 1 part in 64, always rounded up. A failure is an infinite wait.
class Histogram {
 public:
  void Add(Duration wait);
  void AddFailure() { ++failures_; }
  void Merge(const Histogram& other);
  // Leaves the waits since `earlier`, which is a copy of this one. The longest stays as it is.
  void Subtract(const Histogram& earlier);

  uint64_t count() const { return answers_ + failures_; }
  uint64_t failures() const { return failures_; }
  // The sum of the waits that did not fail.
  Duration total() const { return Duration(total_us_); }
  // How many were no longer than `limit`, once rounded up.
  uint64_t CountUpTo(Duration limit) const;

  // The wait that `fraction` of all did not exceed: zero if there were none.
  double PercentileMs(double fraction) const;
  // Among those that did not fail.
  double LongestMs() const { return static_cast<double>(longest_us_) / 1000; }

  // All that it holds, for packing.
  static auto FieldsOf(auto& histogram) {
    return std::tie(histogram.buckets_, histogram.answers_, histogram.failures_,
                    histogram.longest_us_, histogram.total_us_);
  }

 private:
  std::vector<uint64_t> buckets_;
  uint64_t answers_ = 0;
  uint64_t failures_ = 0;
  uint64_t longest_us_ = 0;
  uint64_t total_us_ = 0;
};

}  // namespace varve
