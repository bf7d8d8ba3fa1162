#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "layers/checkpoint.h"
#include "layers/cluster_state.h"
#include "layers/gaps.h"
#include "layers/generation.h"
#include "layers/misses.h"

namespace varve {

// How far a View can be trusted to be current, on this process's monotonic clock.
struct Freshness {
  // This node, or its leader, is proved to have led at `moment`, and the View has all that it had
  // confirmed by then. Only that leader's first batch tells of time that was lost before it led, so
  // `has_first_batch` says whether the View has all of it.
  void Prove(Instant moment, bool has_first_batch) {
    proved_at = std::max(proved_at, moment);
    witnessed_at = std::max(witnessed_at, moment);
    if (has_first_batch) timed_at = std::max(timed_at, moment);
  }

  // The View has every write acknowledged before this, under a live leader. Lag runs from here.
  Instant fresh_at = kLongAgo;
  // The same, but on a leaseholder's word.
  Instant vouched_at = kLongAgo;
  // The same, on a leader's word that no freeze can have made false (F11). A LATEST read that
  // arrived before this may use the View.
  Instant proved_at = kLongAgo;
  // The same, on that word or on the store's, which needs no leader.
  Instant witnessed_at = kLongAgo;
  // The same, and the View tells of any time that the cluster's clock lost before this (F9).
  Instant timed_at = kLongAgo;
  // The leader has promised to confirm nothing more until then.
  Instant lull_until = kLongAgo;
  // This node leads, and no other node can commit before this.
  Instant lease_until = kLongAgo;
  // A leaseholder's clock said `clock` no later than `clock_at`. Unset until one has spoken.
  std::optional<ClusterTime> clock;
  Instant clock_at = kLongAgo;
  Duration clock_slack{};  // Nor earlier than this long before it.
  // The news had waited at least this long by `clock_at`, as it does through a pause.
  Duration clock_delay{};
  // It may have been long before: the news was slow, or the machine may have been frozen (F10).
  bool clock_unsure = false;
};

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
  Freshness freshness;
  std::shared_ptr<const Leadership> leadership;
  // A batch has followed that leader's fence.
  bool leader_has_written = false;
  bool leading = false;
  uint64_t pickups = 0;  // Since the node started.
  // Why this node cannot follow the log, if the store is damaged.
  std::optional<Error> damage;
  // Shared by all of a node's Views. It changes what a scan costs, and never what it finds.
  std::shared_ptr<Gaps> gaps = std::make_shared<Gaps>();
  // Shared too.
  std::shared_ptr<Misses> misses = std::make_shared<Misses>();
  // After the miss of this number, no root named a later checkpoint than this View's. So whatever
  // had been missed in this checkpoint by then was lost, and not collected.
  uint64_t last_loss = 0;

  Timestamp horizon() const { return state->horizon; }
  Timestamp applied_ts() const { return applied.ts; }
  size_t ingest_bytes() const;
  Duration Lag(Instant now) const { return Elapsed(freshness.fresh_at, now); }
  // How long ago a leaseholder last vouched for it. Never less than the lag.
  Duration Unvouched(Instant now) const {
    return std::max(Lag(now), Elapsed(freshness.vouched_at, now));
  }
  // The cluster's clock, as well as this node knows it.
  ClusterTime EstimateTime(Instant now) const;

  // The key's newest applied row in ingest that is later than `after_ts`, deletes included.
  std::optional<RowView> FindInIngest(Space space, std::string_view key, Timestamp after_ts) const;
};

using ViewPtr = std::shared_ptr<const View>;

// Fails with kTooOld if the cluster no longer has, or never had, its rows as of `asked`.
Status CheckRetained(Timestamp asked, const ClusterState& state);
Error TooNew(Timestamp asked, Timestamp now);

}  // namespace varve
