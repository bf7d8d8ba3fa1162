#pragma once

#include <deque>
#include <memory>

#include "compaction/jobs.h"
#include "layers/snapshot.h"

namespace varve::bench {

// Does on one thread, a step at a time, what a leader and a follower do with each generation.
class JobDriver {
 public:
  // The wall time of the longest of each step.
  struct Longest {
    Duration flush{};
    Duration compaction{};
    // Applying an edit, saving the manifest and planning the next step.
    Duration commit{};
    Duration pickup{};
    Duration sweep{};
  };

  explicit JobDriver(const Storage& storage)
      : checkpoint_(std::make_shared<const Checkpoint>(storage, Manifest{})) {}

  Timestamp now() const { return now_; }
  size_t ingest_bytes() const { return open_->bytes(); }
  const Manifest& manifest() const { return checkpoint_->manifest(); }
  Snapshot Latest() const;
  Longest TakeLongest() { return std::exchange(longest_, {}); }

  void Write(std::string_view key, RowKind kind, std::string_view payload);
  // Flushes, compacts until nothing is left to do, and sweeps. Two cycles of history are retained.
  Task<Status> Cycle();

 private:
  Job NewJob();
  // Gives whether the new checkpoint needs compaction.
  Task<Result<bool>> CommitAndPickUp(TreeEdit edit, Cut cut);

  std::shared_ptr<const Checkpoint> checkpoint_;
  Timestamp now_{1'800'000'000'000'000};
  std::shared_ptr<Generation> open_ = std::make_shared<Generation>(Timestamp{});
  std::deque<Timestamp> horizons_{2};
  Longest longest_;
};

}  // namespace varve::bench
