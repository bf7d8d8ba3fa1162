#include "server/request_stats.h"

namespace varve {

void RequestStats::AddCall(const std::string_view* command, RequestKind kind, Duration wait,
                           std::span<const std::string> errors) {
  tallies_.Update([&](Tally& own) {
    Calls& calls = own.calls[{command, kind}];
    calls.waits.Add(wait);
    calls.failed += errors.empty() ? 0 : 1;
    for (const std::string& word : errors) ++own.errors[word];
  });
}

void RequestStats::AddRejection(const std::string_view* command,
                                std::span<const std::string> errors) {
  tallies_.Update([&](Tally& own) {
    if (command != nullptr) ++own.calls[{command, RequestKind::kOther}].rejected;
    for (const std::string& word : errors) ++own.errors[word];
  });
}

std::map<std::string_view, RequestStats::Calls> RequestStats::ByCommand() const {
  std::map<std::string_view, Calls> all;
  tallies_.ForEach([&](const Tally& some) {
    for (const auto& [key, calls] : some.calls) {
      Calls& sum = all[*key.first];
      sum.waits.Merge(calls.waits);
      sum.failed += calls.failed;
      sum.rejected += calls.rejected;
    }
  });
  return all;
}

std::array<Histogram, kRequestKindNames.size()> RequestStats::ByKind() const {
  std::array<Histogram, kRequestKindNames.size()> all;
  tallies_.ForEach([&](const Tally& some) {
    for (const auto& [key, calls] : some.calls) {
      all[static_cast<size_t>(key.second)].Merge(calls.waits);
    }
  });
  return all;
}

RequestStats::ErrorCounts RequestStats::Errors() const {
  ErrorCounts all;
  tallies_.ForEach([&](const Tally& some) {
    for (const auto& [word, count] : some.errors) all[word] += count;
  });
  return all;
}

}  // namespace varve
