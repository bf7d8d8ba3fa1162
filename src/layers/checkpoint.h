#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/task.h"
#include "layers/manifest_store.h"
#include "table/open_run.h"
#include "table/storage.h"

namespace varve {

// A manifest, open for reading through the cache. All threads share it, and what it
// answers never changes.
class Checkpoint {
 public:
  Checkpoint(Storage storage, Manifest manifest);

  // Loads into the cache, for a bounded time, what readers of `previous` are about to need from
  // this checkpoint's new tables. If there is much to load, it begins at a random time within
  // `leisure`, so that nodes do not all slow down at once. False if it ran out of time, or the
  // store failed. It may then be called again. Its time ends as soon as `pressed` says so.
  Task<bool> Warm(const Checkpoint& previous, Duration leisure = {},
                  std::function<bool()> pressed = nullptr) const;
  // The part of Warm that needs no store.
  void InheritHashIndexes(const Checkpoint& previous) const;
  // Loads the hash indexes that it lacks, newest first, as far as half the memory cache holds them.
  // If not all fit, a node that owns ranges loads only theirs.
  // It stops at a failure, or once a later checkpoint has been warmed. Lookups use the trees
  // meanwhile. Call it and Warm on one executor.
  Task<Status> LoadHashIndexes() const;
  // That, and a few MiB of the trees that lookups still need.
  Task<> LoadIndexes() const;
  // Whether that has ended, other than for a later checkpoint. A lookup then takes about one get.
  bool indexed() const { return indexed_; }
  std::vector<Piece> WholeTables() const;
  // Tells the cache that these are the live tables, and which ranges they lie in.
  void TellCache() const;

  const Storage& storage() const { return storage_; }
  const Manifest& manifest() const { return manifest_; }
  std::span<const OpenRun> runs(Space space) const { return runs_[space]; }
  CheckpointId id() const { return manifest_.ref.id; }
  Timestamp cut_ts() const { return manifest_.cut.time.ts; }

 private:
  std::vector<const OpenTable*> TablesToIndex() const;

  Storage storage_;
  Manifest manifest_;
  BySpace<std::vector<OpenRun>> runs_;
  mutable std::atomic<bool> succeeded_ = false;
  mutable std::atomic<bool> indexed_ = false;
};

using CheckpointPtr = std::shared_ptr<const Checkpoint>;

}  // namespace varve
