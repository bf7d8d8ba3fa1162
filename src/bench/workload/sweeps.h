// The passes over a whole dataset, before and after the run. Each shows a progress bar.
#pragma once

#include "bench/scenario.h"
#include "bench/workload/crew.h"
#include "client/client.h"

namespace varve::bench {

// A client that starts at the `turn`th node, so that several spread over the cluster.
client::Client ClientOf(const Target& target, size_t turn);

// Fails if Load would overwrite, or write beside, rows that no run of the benchmark wrote.
Task<Status> CheckNothingIsReal(Crew& crew, const Target& target, Ledger& ledger);

// Writes the first value of each key in the ledger's share, through all nodes at once.
Task<Status> Load(Crew& crew, const Target& target, Ledger& ledger);

// Instead of Load: reads what an earlier run left of the share, and starts each history from that.
// It too fails at a row that no run wrote.
Task<Status> Adopt(Crew& crew, const Target& target, Ledger& ledger);

// Reads the share under a pin at LATEST and checks it, which shows any write that was lost.
// It reads only the fraction `sampled` of the keys, in stripes.
Task<Status> Audit(Crew& crew, const Target& target, Ledger& ledger, double sampled);

}  // namespace varve::bench
