#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "base/histogram.h"

namespace varve {

enum class StoreOperation : uint8_t { kLogCreate, kCreate, kGet, kLook, kList, kDelete };

inline constexpr auto kStoreOperationNames =
    std::to_array<std::string_view>({"log_create", "create", "get", "look", "list", "delete"});

// Times one request, from its own making. Any thread may stop it.
class StoreStopwatch {
 public:
  explicit StoreStopwatch(StoreOperation operation) : operation_(operation) {}

  // Adds the wait to StoreWaits.
  void Stop() const;

 private:
  StoreOperation operation_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

using WaitsByOperation = std::array<Histogram, kStoreOperationNames.size()>;

// Of all this process's requests that have ended, well or not.
WaitsByOperation StoreWaits();

}  // namespace varve
