#include "compaction/row_sampler.h"

#include <algorithm>
#include <functional>

#include "base/envelope.h"

namespace varve {
namespace {

// Enough to judge a store of one table to within about a tenth.
constexpr size_t kSamples = 32;
// One table of pointers can stand for a whole large store, and dead rows hide dead values.
constexpr size_t kMostSamples = 256;
constexpr uint64_t kHeavyTableFactor = 8;

}  // namespace

uint64_t SampleHash(std::string_view key) { return Checksum(key); }

void RowSampler::Add(const RowView& row, uint64_t weight, Timestamp dead_ts) {
  const double uniform = static_cast<double>((Checksum(row.key, row.ts.value) >> 11) + 1) * 0x1p-53;
  const double priority = static_cast<double>(weight) / uniform;
  if (highest_.size() > kMostSamples) {
    if (priority <= highest_.front().priority) return;
    std::ranges::pop_heap(highest_, std::greater(), &Candidate::priority);
    highest_.pop_back();
  }
  highest_.push_back(
      {priority, {SampleHash(row.key), row.ts, weight, dead_ts}, std::string(row.key)});
  std::ranges::push_heap(highest_, std::greater(), &Candidate::priority);
}

std::vector<RowSample> RowSampler::Take(const TableInfo& table, SampleKeys& keys) {
  const size_t count = table.blob_bytes > kHeavyTableFactor * table.size ? kMostSamples : kSamples;
  std::ranges::sort(highest_, std::greater(), &Candidate::priority);
  // The best priority that lost is the weight that each light winner stands for.
  const double least_weight = highest_.size() > count ? highest_[count].priority : 0;
  highest_.resize(std::min(count, highest_.size()));
  std::vector<RowSample> samples;
  for (Candidate& winner : highest_) {
    winner.sample.weight = std::max(winner.sample.weight, static_cast<uint64_t>(least_weight));
    samples.push_back(winner.sample);
    keys.emplace(winner.sample.key_hash, std::move(winner.key));
  }
  highest_.clear();
  return samples;
}

double DeadShare(const TableInfo& table, Timestamp horizon) {
  double all = 0;
  double dead = 0;
  for (const RowSample& sample : table.samples) {
    const auto weight = static_cast<double>(sample.weight);
    all += weight;
    if (sample.dead_ts != Timestamp{} && sample.dead_ts <= horizon) dead += weight;
  }
  return dead == 0 ? 0 : dead / all;
}

}  // namespace varve
