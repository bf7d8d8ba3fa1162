#pragma once

#include <memory>
#include <vector>

#include "server/commands/request_meter.h"

namespace varve::resp {

// A read, with the request that holds its keys.
struct ReadCall : Read {
  const Reader* reader = nullptr;
  Begun begun;
  Request request;
  size_t counted_bytes = 0;  // Toward its connection's memory.
};

// One thread's finished reads, kept with their buffers for its next ones.
class ReadPool {
 public:
  std::unique_ptr<ReadCall> Take() {
    if (spare_.empty()) return std::make_unique<ReadCall>();
    std::unique_ptr<ReadCall> read = std::move(spare_.back());
    spare_.pop_back();
    bytes_ -= SizeOf(*read);
    return read;
  }

  void Give(std::unique_ptr<ReadCall> read) {
    const bool has_large_request = read->request.bytes() > kMostRequestBytes;
    if (has_large_request || bytes_ + SizeOf(*read) > kMostBytes) return;
    read->Clear();
    read->request.Clear();
    bytes_ += SizeOf(*read);
    spare_.push_back(std::move(read));
  }

 private:
  // Enough for 300 reads of one key. No budget covers it.
  static constexpr size_t kMostBytes = 1 * kMiB;
  static constexpr size_t kMostRequestBytes = 1 * kKiB;

  static size_t SizeOf(const ReadCall& read) { return sizeof(read) + read.kept_bytes(); }

  std::vector<std::unique_ptr<ReadCall>> spare_;
  size_t bytes_ = 0;
};

}  // namespace varve::resp
