#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/future.h"
#include "base/result.h"
#include "base/task.h"
#include "cache/pieces/piece.h"

namespace varve {

// A read of stored bytes that can outlive the page of a scan that began it. It runs on the executor
// that made it, but may be handed to any other. Destroying it cancels the read.
class PendingRead {
 public:
  // `read` gives the bytes of `piece`.
  PendingRead(const Piece& piece, Task<Result<Bytes>> read);
  PendingRead(const PendingRead&) = delete;
  PendingRead& operator=(const PendingRead&) = delete;
  ~PendingRead() { over_.Set({}); }

  const Piece& piece() const { return piece_; }
  bool ready() const { return outcome_ || future_.ready(); }

  Task<Result<Bytes>> Wait();
  // From its start to its end. Call Wait first.
  Duration took() const { return outcome_ ? outcome_->took : Duration{}; }

 private:
  struct Outcome {
    Result<Bytes> bytes;
    Duration took;
  };

  PendingRead(const Piece& piece, Task<Result<Bytes>> read, const Promise<Outcome>& promise);

  static Task<> Deliver(Task<Result<Bytes>> read, Promise<Outcome> promise, Promise<Done> over);

  Piece piece_;
  Promise<Done> over_;
  Future<Outcome> future_;
  std::optional<Outcome> outcome_;
};

// How far to read ahead, after a wait for a read that `took` so long. The lead grows while reads
// are quick. Once they queue behind each other it shrinks, so that a scan fills no slow link or
// disk.
uint64_t LeadAfterWait(uint64_t lead_bytes, Duration took, uint64_t least, uint64_t most);

}  // namespace varve
