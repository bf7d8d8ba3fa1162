#pragma once

#include <map>
#include <optional>

#include "log/held_batch.h"

namespace varve {

// The batches that have been pushed ahead of their records, until each one's turn comes. A node
// that catches up from records is always some batches behind, so it must keep the newest.
class EarlyBatches {
 public:
  struct Pushed {
    HeldBatch batch;
    Instant at;
  };

  explicit EarlyBatches(size_t most_bytes) : most_bytes_(most_bytes) {}

  void Add(Pushed pushed) {
    while (bytes_ > most_bytes_) TakeFirst();
    const size_t bytes = BytesOf(pushed);
    if (waiting_.emplace(pushed.batch.after, std::move(pushed)).second) bytes_ += bytes;
  }

  // The batch that follows the one that was closed at `applied`, if it has come.
  std::optional<Pushed> TakeNext(Timestamp applied) {
    while (!waiting_.empty() && waiting_.begin()->first < applied) TakeFirst();
    if (waiting_.empty() || waiting_.begin()->first > applied) return std::nullopt;
    return TakeFirst();
  }

 private:
  static size_t BytesOf(const Pushed& pushed) {
    return sizeof(Pushed) + pushed.batch.encoded.size();
  }

  Pushed TakeFirst() {
    Pushed first = std::move(waiting_.extract(waiting_.begin()).mapped());
    bytes_ -= BytesOf(first);
    return first;
  }

  const size_t most_bytes_;
  std::map<Timestamp, Pushed> waiting_;  // By the batch before.
  size_t bytes_ = 0;
};

}  // namespace varve
