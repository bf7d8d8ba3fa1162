// Making a cluster in a store, and finding the one that a store holds.
#pragma once

#include <optional>
#include <string>

#include "base/optional_fields.h"
#include "base/task.h"
#include "layers/manifest.h"
#include "store/latch.h"
#include "store/place.h"
#include "store/store.h"

namespace varve {

// The backup that a cluster was restored from, or the cluster that it is a clone of.
struct Origin {
  ClusterId backup_store;  // Or that cluster.
  Timestamp ts;
  // The cluster that was backed up. Zero if an old release made the backup or the restore, and
  // for a clone, which no node of its source may take for that one's heir.
  ClusterId source;
  OptionalFields optional_fields;

  friend bool operator==(const Origin&, const Origin&) = default;
};

struct Identity {
  ClusterId id;
  // Peers prove to each other that they know this.
  std::string secret;
  OptionalFields optional_fields;
  // A restore repeats its origin here, since the store could miss the other object unnoticed.
  std::optional<Origin> origin;
  // Without this, a node of 0.4.0 takes peers that do not prove the password.
  std::optional<Done> no_old_peers;
  // In a clone, the first cluster of its line. The checksums of its tables and blobs cover that id
  // and not its own, so that it can take them over unread.
  std::optional<ClusterId> family;
};

// The names of a cluster's Identity and Origin, and of a backup store's id.
inline constexpr std::string_view kIdentityName = "cluster";
inline constexpr std::string_view kOriginName = "origin";
inline constexpr std::string_view kBackupIdName = "backup";

// Fails unless the store is empty: with kInvalid, or as LoadIdentity does.
Task<Status> CheckUnclaimed(Store& store);

// Claims an empty store for a new cluster, and refuses any other as CheckUnclaimed does. The store
// is not usable until it has its first root.
Task<Status> ClaimStore(Store& store, Identity identity);

// Where the claimed store at `url` is. Unset if `url` is empty, as for a simulated store.
Task<Result<std::optional<Site>>> FindSite(Store& store, std::string url);

// What the first root of a cluster needs for its first election, if anything.
Task<Result<std::vector<Round>>> MakeFirstRounds(Store& store, ClusterId cluster);

// Writes checkpoint 0 and then the first root. `tree` is empty, except in a restore, and holds no
// row or ticket later than `ts`. Reads below `horizon` are refused. A restore gives its date, and
// then the cluster does not know what came after `ts` (G3). It gives the backup's `format` too,
// so that a newer tool does not shut out the release that the nodes still run. No node
// leads first in a store that is apart from `site` (O5).
Task<Status> WriteFirstRoot(Store& store, ClusterId cluster, Settings settings, Timestamp ts,
                            Timestamp horizon, Tree tree, std::optional<Timestamp> restored_on = {},
                            std::vector<Round> rounds = {},
                            FormatNumber format = kFirstExtensibleFormat,
                            std::optional<Site> site = {}, std::vector<FeedCursor> cursors = {},
                            std::vector<IndexDefinition> indexes = {});

// Both steps, for a cluster with no rows. `url` is as for FindSite.
Task<Status> InitCluster(Store& store, Identity identity, Settings settings, std::string url = "");

// Reads the object `cluster`, of any format. Fails with kCorrupt.
Result<Identity> UnsealIdentity(const Bytes& object);

// Fails with kNotFound whenever the store misses it.
Task<Result<Identity>> ReadIdentity(Store& store);
// Fails with kNotFound if the store is empty, as MissingFrom does if it has a cluster's objects but
// not its identity, and with kInvalid if it holds something else.
Task<Result<Identity>> LoadIdentity(Store& store);

Task<Status> SaveOrigin(Store& store, ClusterId cluster, Origin origin);
// Unset for a cluster that `init` made, or that release 0.1.0 restored.
Task<Result<std::optional<Origin>>> LoadOrigin(Store& store, ClusterId cluster);

}  // namespace varve
