// Keeps one run's writes in doubt out of the next run on the same cluster, which could not tell
// them from wrong answers. A driver leaves a mark in the cluster for as long as it may have any.
#pragma once

#include "bench/report/narrator.h"
#include "bench/scenario.h"
#include "client/client.h"

namespace varve::bench {

// Each write of the traffic has a deadline this long after a timestamp that its driver has seen.
// One that waits behind many others is then measured as slow, and not refused.
inline constexpr Duration kLatestCommit = 50s;

// Returns once no write of an earlier run, whose drivers have all gone, can commit any more.
Task<Status> OutwaitEarlierRuns(client::Client& client, const Scenario& scenario,
                                Narrator narrator);

// Call before the driver's first write.
Task<Status> MarkWriting(client::Client& client, const Scenario& scenario);
// Call once it has closed the connections that carried its writes.
Task<Status> MarkStopped(client::Client& client, const Scenario& scenario, bool writes_in_doubt);

}  // namespace varve::bench
