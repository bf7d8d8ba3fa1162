#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/task.h"
#include "layers/manifest.h"
#include "table/storage.h"

namespace varve {

// Fails with kNotFound, kUnavailable or kCorrupt.
Task<Result<Manifest>> LoadManifest(Storage storage, CheckpointRef ref);
Task<Status> SaveManifest(Storage storage, const Manifest& manifest);

// A manifest, open for reading through the cache. Immutable, and shared by all threads.
class Checkpoint {
 public:
  Checkpoint(Storage storage, Manifest manifest)
      : storage_(storage), manifest_(std::move(manifest)) {}

  // Loads into the cache, for a bounded time, what readers of `previous` are about to need from
  // this checkpoint's new tables. Failures are left for readers to meet.
  Task<> Warm(const Checkpoint& previous) const;
  std::vector<Piece> WholeTables() const;

  const Storage& storage() const { return storage_; }
  const Manifest& manifest() const { return manifest_; }
  CheckpointId id() const { return manifest_.ref.id; }
  Timestamp cut_ts() const { return manifest_.cut.time.ts; }

 private:
  Storage storage_;
  Manifest manifest_;
};

using CheckpointPtr = std::shared_ptr<const Checkpoint>;

}  // namespace varve
