#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/limits.h"
#include "base/result.h"
#include "base/types.h"
#include "layers/change_lists.h"
#include "layers/checkpoint.h"
#include "layers/cluster_state.h"
#include "layers/freshness.h"
#include "layers/gaps.h"
#include "layers/generation.h"
#include "layers/misses.h"
#include "layers/panel.h"
#include "time/evidence/heard_clocks.h"
#include "time/evidence/late_batches.h"
#include "time/evidence/undated_batch.h"

namespace varve {

// The layers that one read sees. Nothing that it can reach changes or is freed while it lives,
// except that the newest generation gains rows above `applied.ts`, and gaps come and go.
struct View {
  CheckpointPtr checkpoint;
  // Oldest first, never empty, and contiguous from the checkpoint's cut.
  std::vector<std::shared_ptr<const Generation>> generations;
  // Where the newest generation starts.
  std::shared_ptr<const Cut> last_cut;
  // The newest checkpoint that the log has committed. A pickup makes it `checkpoint`.
  CheckpointRef committed_checkpoint;
  std::shared_ptr<const ClusterState> state;
  // No later commit, in any epoch, is at or below `applied.ts`.
  ClusterTime applied;
  // The cluster's clock had reached `applied` by this moment.
  Instant applied_by = kLongAgo;
  // The record that ended the newest batch.
  struct {
    Epoch epoch;
    Slot slot;
  } last_batch;
  // The timeline holds up to here.
  Timestamp dated_ts;
  // The batches after that, oldest first. The first may stand for all that a checkpoint holds.
  // Shared by all of a node's Views, and only for the thread that applies the log.
  std::shared_ptr<UndatedBatches> undated = std::make_shared<UndatedBatches>();
  LateBatches late;
  HeardClock heard;
  std::optional<OwnDate> own_date;  // Set once the cluster is seen to have deputies.
  Freshness freshness;
  std::shared_ptr<const Leadership> leadership;
  // What the last record names. Null if that is nobody.
  std::shared_ptr<const Panel> panel;
  bool leased = false;  // That record states a lease.
  // A batch has followed that leader's start.
  bool leader_has_written = false;
  bool leading = false;
  uint64_t pickups = 0;  // Since the node started.
  // Why this node cannot follow the log, if the store is damaged.
  std::optional<Error> damage;
  // Shared by all of a node's Views. It changes what a scan costs, and never what it finds.
  std::shared_ptr<Gaps> gaps = std::make_shared<Gaps>();
  // These two are shared too.
  std::shared_ptr<ChangeLists> change_lists = std::make_shared<ChangeLists>();
  std::shared_ptr<Misses> misses = std::make_shared<Misses>();
  // After the miss of this number, no root named a later checkpoint than this View's. So whatever
  // had been missed in this checkpoint by then was lost, and not collected.
  uint64_t last_loss = 0;

  Timestamp horizon() const { return state->horizon; }
  Timestamp applied_ts() const { return applied.ts; }
  // The timestamp that a date reads. One above `dated_ts` is an estimate, to wait for.
  Result<Timestamp> AtDate(Timestamp date) const {
    return state->calendar.AtDate(date, state->timeline, horizon(), dated_ts);
  }
  size_t ingest_bytes() const;
  Duration Lag(Instant now) const { return Elapsed(freshness.fresh_at, now); }
  // How long ago a leader last vouched for it. Never less than the lag.
  Duration Unvouched(Instant now) const {
    return std::max(Lag(now), Elapsed(freshness.vouched_at, now));
  }
  // Deputies keep a leader and its followers fresh without the store, so no lag shows its loss. But
  // even an idle leader adds to the log.
  bool LogHasStalled(Instant now) const {
    return Unvouched(now) <= kMaxLag && Elapsed(applied_by, now) > kMaxLag;
  }
  // The cluster's clock, as well as this node knows it.
  ClusterTime EstimateTime(Instant now) const;
  // The same, if it counts on from a word of the newest batch's writer, given at or after `since`.
  std::optional<ClusterTime> WritersTime(Timestamp since, Instant now) const;

  // The key's newest applied row in ingest that is later than `after_ts`, deletes included.
  std::optional<RowView> FindInIngest(Space space, std::string_view key, Timestamp after_ts) const;
};

using ViewPtr = std::shared_ptr<const View>;

// Fails with kTooOld if the cluster no longer has, or never had, its rows as of `asked`.
Status CheckRetained(Timestamp asked, const ClusterState& state);
Error TooNew(Timestamp asked, Timestamp now);

}  // namespace varve
