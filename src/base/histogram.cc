#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <span>

namespace varve {
namespace {

constexpr uint64_t kBucketsPerDoubling = 64;

size_t BucketOf(uint64_t us) {
  const uint64_t shift = std::bit_width(us / (2 * kBucketsPerDoubling));
  return (shift * kBucketsPerDoubling) + (us >> shift);
}

uint64_t LongestIn(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket / kBucketsPerDoubling, 1) - 1;
  return ((bucket - (shift * kBucketsPerDoubling) + 1) << shift) - 1;
}

}  // namespace

void Histogram::Add(Duration wait) {
  const uint64_t us = std::max<int64_t>(wait.count(), 0);
  const size_t bucket = BucketOf(us);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++answers_;
  total_us_ += us;
  longest_us_ = std::max(longest_us_, us);
}

void Histogram::Merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) {
    buckets_[bucket] += other.buckets_[bucket];
  }
  answers_ += other.answers_;
  failures_ += other.failures_;
  total_us_ += other.total_us_;
  longest_us_ = std::max(longest_us_, other.longest_us_);
}

void Histogram::Subtract(const Histogram& earlier) {
  for (size_t bucket = 0; bucket < earlier.buckets_.size(); ++bucket) {
    buckets_.at(bucket) -= earlier.buckets_[bucket];
  }
  answers_ -= earlier.answers_;
  failures_ -= earlier.failures_;
  total_us_ -= earlier.total_us_;
}

uint64_t Histogram::CountUpTo(Duration limit) const {
  const size_t end = std::min(BucketOf(limit.count() + 1), buckets_.size());
  const auto shorter = std::span(buckets_).first(end);
  return std::reduce(shorter.begin(), shorter.end());
}

double Histogram::PercentileMs(double fraction) const {
  if (count() == 0) return 0;
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count())));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= wanted) return std::min(static_cast<double>(LongestIn(bucket)) / 1000, LongestMs());
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace varve
