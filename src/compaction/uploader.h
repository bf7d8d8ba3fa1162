#pragma once

#include <deque>
#include <optional>

#include "base/future.h"
#include "base/task.h"
#include "compaction/room.h"
#include "table/storage.h"

namespace varve {

// Stores a job's tables and blobs, a few at a time, while the job builds the next.
class Uploader {
 public:
  Uploader(const Storage& storage, const StorageTuning& tuning, Timestamp ticket, Lane lane,
           Room room)
      : storage_(storage), ticket_(ticket), lane_(lane), room_(room) {
    storage_.tuning = tuning;
  }

  const Storage& storage() const { return storage_; }
  Room room() const { return room_; }
  ObjectId NewId() const { return {ticket_, Executor::Current().Random()}; }

  // For rows whose size is not known ahead. Tables and blobs are scaled for this tree with all that
  // has been uploaded so far.
  void ScaleTablesFrom(const Extent& extent);

  // Waits for room, and begins the upload. Fails if an earlier one failed.
  Task<Status> Begin(ObjectKind kind, ObjectId id, Bytes bytes);
  // Succeeds once everything is durable.
  Task<Status> Finish() { return WaitUntilLeft(0); }

  uint64_t table_bytes() const { return table_bytes_; }

 private:
  Task<Status> Upload(ObjectKind kind, ObjectId id, Bytes bytes);
  Task<Status> Create(std::string name, Bytes bytes);
  Task<Status> WaitUntilLeft(size_t uploads);

  Storage storage_;
  Timestamp ticket_;
  Lane lane_;
  Room room_;
  uint64_t table_bytes_ = 0;
  const StorageTuning unscaled_ = storage_.tuning;
  std::optional<Extent> growing_;
  std::deque<Future<Status>> in_flight_;
  TaskScope scope_;
};

}  // namespace varve
