#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "log/listing.h"
#include "migration/old_record.h"

namespace varve::format2 {

// Reads an old log into memory. It writes nothing. A collected slot looks unwritten, and may hold a
// late fence, so its findings count only if no root has a later cut afterwards (L5).
class OldLog {
 public:
  enum class End : uint8_t {
    kOpen,
    kFenced,  // The closing fence is there, but its writer may not have finished.
    kClosed,  // A later epoch has been claimed.
  };

  // Reads from `first`. A root shows that the log got as far as `reached`.
  OldLog(Store& store, ClusterId cluster, LogPosition first, Slot reached)
      : store_(store), cluster_(cluster), next_(first), reached_(reached) {}

  // Reads the unconfirmed records again, and all after them. Fails with kCorrupt if next() is
  // damaged or has been lost, and with kExists if it was written meanwhile.
  Task<Result<End>> ReadToEnd();

  // The first slot that has not been read. At the end, it is the closing fence's.
  LogPosition next() const { return next_; }
  // The last records, which no later one confirms. Their leader may have acknowledged them all.
  const std::deque<StoredRecord>& unconfirmed() const { return unconfirmed_; }

  // All that has been read, slot for slot in today's format. Fails with kCorrupt.
  Result<std::vector<varve::Record>> Upgraded() &&;

 private:
  // What the claims and starts say about one old epoch.
  struct Sequel {
    bool is_claimed = false;  // So it was the last, and has been closed.
    std::optional<Slot> fence;
  };

  Task<Result<Sequel>> ReadSequel() const;
  // Gives nothing if the log goes on in another epoch.
  Task<Result<std::optional<End>>> ReadEpoch(Sequel sequel);
  void Append(StoredRecord stored);
  Task<Status> CheckIsEnd(Sequel sequel) const;
  // Whether a listed directory has a record that follows something other than what has been read.
  Task<Result<bool>> ShowsMore(EpochRecords listed) const;

  Store& store_;
  const ClusterId cluster_;
  LogPosition next_;
  const Slot reached_;
  std::vector<Record> confirmed_;
  std::deque<StoredRecord> unconfirmed_;
};

// A fence as the start of the epoch that it began.
varve::Record StartOf(const Record& fence);

}  // namespace varve::format2
