// Blobs: objects that hold large values, so that rows need only point to them.
#pragma once

#include <functional>
#include <memory>

#include "base/task.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// Checking this many takes about 100 microseconds. Other connections get a turn after each lot.
inline constexpr size_t kChunksInATurn = 8;

// Up to `size` bytes of a value from `offset`, checked. Fetches little more than it returns.
Task<Result<Bytes>> ReadBlobValue(Storage storage, BlobPointer pointer, uint64_t offset = 0,
                                  uint64_t size = UINT64_MAX);

// Whether ReadBlobValue would find the value in memory.
bool IsInMemory(const Storage& storage, const BlobPointer& pointer);

// Checks the chunks of one value that are `stored` at `piece`, and gives their contents. It lets
// other work run meanwhile. Fails with kCorrupt.
Task<Result<Bytes>> OpenBlobChunks(ClusterId cluster, Piece piece, Bytes stored);

// Packs the large values that a node receives into blobs. Values that arrive during an upload share
// the next one.
class BlobPacker {
 public:
  // Packs on `executor`, which stops before the packer is destroyed. `ticket` is called there as
  // each upload begins.
  static std::unique_ptr<BlobPacker> Create(Storage storage, Executor& executor,
                                            std::function<Timestamp()> ticket);

  virtual ~BlobPacker() = default;

  // Ready once the value is durable. Fails with kUnavailable or kFull, or with kOverloaded if too
  // many bytes are waiting already. A value whose turn comes after `start_by` fails without being
  // uploaded, so that a backlog does not spend the store's time on writes that have given up. One
  // whose future is dropped while it waits is forgotten. Any thread may call.
  virtual Future<Result<BlobPointer>> Add(Bytes value, Instant start_by) = 0;
  // Whether an upload has failed with kFull in the last minute. Any thread may call.
  virtual bool short_of_room() const = 0;
};

}  // namespace varve
