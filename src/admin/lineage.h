// Whether a cluster may add to a backup store. Each backup pushes an old one out, so those of the
// wrong cluster would soon replace all of the right one's.
#pragma once

#include <optional>

#include "admin/changes/trail.h"
#include "catalog/identity.h"
#include "client/client.h"
#include "layers/checkpoint.h"

namespace varve {

// What a cluster says of itself.
struct Lineage {
  ClusterId id;
  std::optional<Origin> origin;
  Timestamp own_from;  // With an origin: where its own history begins.
};

Result<Lineage> ParseLineage(const client::Info& info);

// The reigns that the cluster remembers, oldest first, from a node that has reached `ts`.
Task<Result<std::vector<Reign>>> FetchReigns(client::Client& client, Timestamp ts);
// Empty if `ts` is older than all of them.
Epoch LeaderAt(const std::vector<Reign>& reigns, Timestamp ts);
// Its leader is zero if the cluster does not remember.
Task<Result<Point>> PointAt(client::Client& client, Timestamp ts);

// False if the cluster no longer has its state at `ts`.
Task<Result<bool>> IsReadable(client::Client& client, Timestamp ts);

// What a backup at `ts` records of who led the cluster then: `ts` as the number, and that epoch's
// nonce. Before its first leader, the nonce is its newest. It is empty if the cluster does not
// remember.
Task<Result<Epoch>> ReignMarkOf(client::Client& client, Timestamp ts);

// Succeeds if the cluster made the newest of `backups` and its `trail`, or there is none. One that
// was restored from those needs `takes_over`, since from then on the store refuses the cluster that
// made it. Where release 0.1.0 made that backup, and so named no cluster, the cluster's rows must
// prove it. Where neither its leaders nor its rows tell it from a copy of its store, it needs
// `not_a_copy`. Fails with kInvalid, giving the cause and the remedy.
Task<Status> CheckLineage(client::Client& client, Lineage lineage, const Checkpoint& backups,
                          const Trail& trail, bool not_a_copy, bool takes_over);

}  // namespace varve
