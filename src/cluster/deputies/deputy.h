// What every node does for panels, whatever its role.
#pragma once

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/deputies.h"

namespace varve {

// Enters this process in its ledger, if it has one that can serve.
Task<Status> EnterLedger(NodeShared& node);

// Keeps this process in its ledger, so that a later one can speak for it (D4), even if the cache
// directory is emptied meanwhile.
Task<> StayInLedger(NodeShared& node);

// Gives up this process's seat. If it has none, says what its ledger shows of the seats' holders.
// For a durable panel it adds about `page_bytes` of its tail.
Task<DeputyAnswer> DismissHere(NodeShared& node, DismissPanel request, size_t page_bytes);

// Answers the leaders and candidates that dial PeerService::kDeputy. Run it on the `proofs`
// executor. It ends only with that.
Task<Done> ServeAsDeputy(NodeShared& node);

}  // namespace varve
