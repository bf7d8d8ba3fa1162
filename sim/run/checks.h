// The promises, checked once a run is over. Each check adds what it finds to the violations.
#pragma once

#include "sim/run/history.h"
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

// Every request is answered in time, and only with errors that clients know.
void CheckAnswers(History& history);

}  // namespace varve::sim
