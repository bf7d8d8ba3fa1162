#pragma once

#include <list>

#include "table/pending_read.h"
#include "table/read_ahead_pool.h"
#include "table/storage.h"

namespace varve {

// Stored bytes of a table, in one piece.
struct Window {
  Piece piece;
  Bytes bytes;
};

// Reads through a table in one direction, in windows that follow one another, so that no byte is
// fetched twice. If it may read ahead, each wait makes it ask for more windows before they are
// needed. Where reads never wait, it reads nothing ahead.
class WindowStream {
 public:
  struct Options {
    Lane lane = Lane::kClient;
    // The least size of a window,
    uint64_t window_bytes = 0;
    // and of one that is needed at once, if that is more.
    uint64_t needed_bytes = 0;
    // The furthest byte in the stream's direction that may be wanted.
    uint64_t limit = 0;
    // The least that it reads ahead once it has had to wait. With zero it never reads ahead.
    uint64_t least_lead_bytes = 0;
  };

  explicit WindowStream(bool reverse) : reverse_(reverse) {}

  // The table that it last read.
  ObjectId table() const { return table_; }
  bool HasPassed(const Piece& block) const;
  bool HasAskedFor(const Piece& block) const;
  // Zero until it has had to wait.
  uint64_t lead_bytes() const { return lead_bytes_; }
  // Whether it has asked for all that may be wanted from this table.
  bool exhausted() const { return exhausted_; }

  // Begins on the first `lead_bytes` of `region`, before any of it is needed.
  void Prime(const Storage& storage, const Piece& region, uint64_t lead_bytes,
             uint64_t window_bytes);

  // A window that covers `block`, unchecked. Those well before it are dropped.
  Task<Result<Window>> Read(const Storage& storage, Piece block, Options options);

  // Takes room in `pool` for all that it holds. False if there is none.
  bool Settle(ReadAheadPool& pool);
  // Drops its windows, but remembers how to read.
  void DropBytes() { slots_.clear(); }

  // The size of the blocks that its reader passed in the latest page.
  uint64_t page_bytes = 0;

 private:
  struct Slot {
    Slot(const Piece& piece, Task<Result<Bytes>> task, ReadAheadPool::Room taken)
        : read(piece, std::move(task)), room(std::move(taken)) {}

    PendingRead read;
    ReadAheadPool::Room room;  // Null while the reader answers for the memory.
  };

  // Places count from where the stream enters the table, so they rise in either direction.
  uint64_t Begin(const Piece& piece) const;
  uint64_t End(const Piece& piece) const { return Begin(piece) + piece.size; }

  void MoveTo(const Piece& block, uint64_t near_bytes);
  void Request(const Storage& storage, const Piece& block, const Options& options);
  Task<Result<Window>> Gather(const StorageTuning& tuning, Piece block, Options options);

  bool reverse_;
  ObjectId table_;
  uint64_t requested_to_ = 0;
  uint64_t lead_bytes_ = 0;
  bool exhausted_ = false;
  std::list<Slot> slots_;
};

}  // namespace varve
