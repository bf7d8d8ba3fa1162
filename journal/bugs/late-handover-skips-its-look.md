# A write in a late handover record was acknowledged and lost

State: fixed

Cost: one listing after a handover record that was late

**Found by** a tester of [the bid](frozen-leader-writes-no-twin.md), on MinIO behind a proxy. The loss is older than the bid.

**How it showed.** A write shared the last record of a `STEPDOWN` or SIGTERM, and that create was delayed. The successor fenced the slot, led, and collected its fence's twin.
A failing store then let the record replace the fence. The old leader acknowledged the write, two `INSERT`s of one key both succeeded, and `verify` passed.

**Cause.** L8's look for a later epoch ran if the time was at most "now plus the record's lease", by two readings of the clock. A handover's lease is zero, so on a real clock the second reading was always too late.
Simulated time stands still between two readings, so no scenario or seed could show it.

**Fix.** One reading serves both, and the time for which a leader looks is never shortened. No other place in the source compares a deadline with `Now()` by `<=` in that way.

**Test.** `OnARealClock.ALateHandoverIsNotConfirmedBesideALaterEpoch`. The tester's case now gets `UNKNOWN` in its three forms.
