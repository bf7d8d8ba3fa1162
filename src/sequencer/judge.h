#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "layers/view.h"
#include "proposal/proposal.h"
#include "sequencer/recent_writes.h"

namespace varve {

// Decides commits against everything sequenced before them (W1): the writes in flight, then the
// leader's ingest, then the evidence that came with the commit. It never waits.
class Judge {
 public:
  // Every earlier commit is at or before `start`. Up to about `rows_in_flight` are found quickly.
  // `admit` is shown each verdict that writes something, and may refuse it.
  Judge(Timestamp start, size_t rows_in_flight, std::function<Status(const Verdict&)> admit)
      : recent_(start, rows_in_flight), admit_(std::move(admit)) {}

  // Whether `view` holds in ingest all that was written after the proposal's evidence.
  static bool CanDecide(const Proposal& proposal, const View& view);

  // The verdict on a commit that CanDecide, if it is given timestamp `ts`. Its mutations count as
  // in flight, and their bytes are kept, until Forget.
  Verdict Decide(Proposal proposal, Timestamp ts, const View& view, const ClusterState& state);

  // The View now has this verdict's mutations. Call it in the order of deciding.
  void Forget(const Verdict& verdict);

 private:
  // What a verdict's mutations point into.
  struct Kept {
    Proposal proposal;
    Bytes token_use;
    std::vector<Bytes> timer_keys;
  };

  std::optional<RowView> WrittenSince(Space space, std::string_view key, Timestamp since,
                                      const View& view) const;
  std::optional<TokenUse> FindToken(const Proposal& proposal, const View& view) const;
  Status Resolve(Kept& kept, const View& view, const ClusterState& state, Verdict& verdict) const;

  std::deque<Kept> kept_;
  RecentWrites recent_;
  // When a key with each hash was last named by a kDel, which leaves no row if it was absent.
  std::vector<Timestamp> deleted_ts_ = std::vector<Timestamp>(size_t{1} << 14);
  std::function<Status(const Verdict&)> admit_;
};

}  // namespace varve
