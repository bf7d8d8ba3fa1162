#pragma once

#include <memory>
#include <string>

#include <absl/functional/any_invocable.h>

#include "base/bytes.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// The files of a --log-dir. One lists the processes that have used it, and the two halves take
// turns to hold the log's tail.
enum class SeatFile : uint8_t { kEvenHalf, kOddHalf, kHolders };

// Those files, for one process at a time. Any thread may call. Calls end in order, and their
// handlers run on a thread of the disk's choice, never inside the call. A disk that hangs runs
// none.
class SeatDisk {
 public:
  template <typename T>
  using Handler = absl::AnyInvocable<void(Result<T>)>;

  virtual ~SeatDisk() = default;

  // So much of each half has been written once already, so that a sync there changes no metadata.
  virtual uint64_t ready_bytes() const = 0;
  // Writes and syncs. A write at the start of a half gives up all that the half held.
  virtual void Write(SeatFile file, uint64_t offset, Bytes bytes, Handler<Done> done) = 0;
  virtual void Read(SeatFile file, Handler<Bytes> done) = 0;
};

// Makes the directory and its files if need be, and locks them. It blocks. Fails with kInvalid if
// another process has the lock, or if the directory would not outlast its machine's boot.
Result<std::unique_ptr<SeatDisk>> OpenSeatDisk(const std::string& directory);

}  // namespace varve
