// Brings a tree from one timestamp to a later one, by the changes between. A restore and an
// incremental backup both do that.
#pragma once

#include <memory>
#include <optional>

#include "admin/change_copier.h"
#include "admin/changes/split_feed.h"
#include "admin/changes/trail.h"
#include "admin/overlap.h"
#include "admin/tree_writer.h"
#include "client/changes.h"

namespace varve {

RowBatch RowsOf(client::Changes page);

// The changes after one timestamp and up to another, each key's in order: a trail's as far as that
// goes, and then a cluster's.
class ChangeSource {
 public:
  // `cluster` may be null if the trail reaches `until`.
  ChangeSource(const Storage& backups, Trail trail, client::Client* cluster, Timestamp after,
               Timestamp until);

  bool done() const { return position_ >= until_; }
  Task<Result<RowBatch>> Next();

  // Whether Next has failed for a segment that is missing or damaged.
  bool met_damage() const { return met_damage_; }

 private:
  Task<Result<RowBatch>> NextSaved();

  const Storage backups_;
  const Trail trail_;
  client::Client* cluster_;
  Timestamp position_;
  const Timestamp until_;
  size_t asked_ = 0;
  size_t taken_ = 0;
  bool met_damage_ = false;
  Overlap<Result<Bytes>> loads_;
  std::optional<SplitFeed> feed_;
};

struct ReplayOptions {
  bool compacts = true;
  // It sorts about this many bytes of changes in memory, and writes each key's last as one run.
  size_t chunk_bytes = 256 * kMiB;
};

// `manifest` is as TreeWriter takes it. It adds to `tally`, but for the count of all rows.
Task<Result<std::shared_ptr<const Checkpoint>>> Replay(ChangeSource& changes, Storage storage,
                                                       Manifest manifest, CopyTally& tally,
                                                       ReplayOptions options = {});

}  // namespace varve
