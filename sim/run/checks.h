// The promises, checked once a run is over. Each check adds what it finds to the violations.
#pragma once

#include "sim/run/excuses.h"
#include "sim/run/history.h"
#include "sim/run/plan.h"
#include "sim/run/truth.h"

namespace varve::sim {

// Five seconds, as the slowest clock counts them.
inline constexpr Duration kMostStaleness = 5051ms;

// Acknowledged writes survive, refused ones leave no trace, and a token applies once. Every commit
// and every refusal is right for the newest state, in real time and in its connection's order.
void CheckWrites(History& history, const Truth& truth);

// Reads are exact at their timestamp. LATEST is linearizable, and RECENT at most 5 s stale.
void CheckReads(History& history, const Truth& truth);

// The horizon passes neither a live pin nor a timestamp younger than the retention. Call it after
// CheckReads, which finds horizons in what HISTORY left out.
void CheckHorizon(History& history, const Truth& truth);

// A feed has exactly the changes that were committed. A cursor stays where it was put, and holds
// the horizon. Call it after CheckHorizon, which finds horizons in refusals.
void CheckFeed(History& history, const Truth& truth);

// Every request is answered in time.
void CheckAnswers(History& history);

// Every error that is no verdict on the request itself has an excuse: trouble that can cause that
// very error on that node, and that lasted for as long as the node must wait before giving it.
ErrorTally CheckErrors(History& history, const Plan& plan, const Truth& truth,
                       const Excuses& excuses);

// A checkpoint is collected under a node only once the leader has waited for it as long as it
// should, or could not hear from it (G2).
void CheckCollection(History& history, const Plan& plan, const Excuses& excuses);

}  // namespace varve::sim
