#pragma once

#include <span>
#include <string>

#include <absl/container/inlined_vector.h>

#include "server/commands/command.h"

namespace varve::resp {

// Like point reads that a connection has sent in a row. They share one snapshot and one pass over
// the layers, and those that are not in memory are fetched side by side.
class ReadQueue {
 public:
  bool empty() const { return keys_.empty(); }
  size_t bytes() const { return key_bytes_ + keys_.size() * sizeof(std::string); }

  // False if the read must wait until the queue is shorter, or empty.
  bool TryAdd(const PointRead& read);
  // The same while writes are in flight. It takes more reads, but only at LATEST, since others must
  // be answered even with no leader.
  bool TryAddBehindWrites(const PointRead& read);

  void FixAt(Timestamp ts) { when_ = When::At(ts); }
  void RefuseAll(const Error& error, Reply& reply) const;

  // Starts to read the first of the queue, and perhaps more. Pass the result to Answer.
  Task<Result<Entries>> ReadSome(Session& session) const;
  // For when that found no room: reads the first alone, once there is some.
  Task<Result<Entries>> ReadFirst(Session& session) const;
  // Replies to the reads that `found` covers, and drops them. An error is the first one's.
  void Answer(const Result<Entries>& found, Reply& reply);

 private:
  bool AddIfLike(const PointRead& read);

  When when_;
  PointRead::Teller tell_ = nullptr;
  absl::InlinedVector<std::string, 1> keys_;
  size_t key_bytes_ = 0;
  // How many to look up at once. It shrinks where they cannot all be answered at once, since the
  // search for the rest is wasted.
  size_t width_ = Search::kGroupSize;
};

}  // namespace varve::resp
