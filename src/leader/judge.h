#pragma once

#include <array>
#include <optional>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "layers/view.h"
#include "leader/proposal.h"

namespace varve {

// Decides commits against everything sequenced before them (W1): the writes in flight, then the
// leader's ingest, then the evidence that came with the commit. It never waits.
class Judge {
 public:
  // Whether `view` holds in ingest all that was written after the proposal's evidence.
  static bool CanDecide(const Proposal& proposal, const View& view);

  // The verdict on a commit that CanDecide, if it is given timestamp `ts`. Its mutations count as
  // in flight, and must stay in their vector, until Forget.
  Verdict Decide(Proposal proposal, Timestamp ts, const View& view, const ClusterState& state);

  // The View now has this verdict's mutations.
  void Forget(const Verdict& verdict);

 private:
  std::optional<RowView> WrittenSince(Space space, std::string_view key, Timestamp since,
                                      const View& view) const;
  std::optional<TokenUse> FindToken(const Proposal& proposal, const View& view) const;
  Status Resolve(Proposal& proposal, const View& view, const ClusterState& state,
                 Verdict& verdict) const;

  std::array<absl::flat_hash_map<std::string_view, RowView>, 2> in_flight_;  // By Space.
};

}  // namespace varve
