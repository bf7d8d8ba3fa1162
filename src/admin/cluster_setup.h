// What a backup keeps of a cluster beside its rows.
#pragma once

#include "client/client.h"
#include "layers/cluster_state.h"
#include "store/store.h"

namespace varve {

struct ClusterSetup {
  // Only the format, the settings and the cursors are filled in.
  ClusterState state;
  // How far the cluster's clock is ahead of the date. A restore must skip that much more (G3).
  Duration lead{};
};

// Fails if the cluster may hold what this release would leave out of a backup. The date is this
// machine's or the backup store's, whichever is earlier.
Task<Result<ClusterSetup>> FetchSetup(client::Client& client, const Store& backups);

// How the names begin of the cursors that hold a cluster's history for a followed backup.
inline std::string FollowerStem(ClusterId backup_store) {
  return fmt::format("backup-{:016x}", backup_store.value);
}

}  // namespace varve
