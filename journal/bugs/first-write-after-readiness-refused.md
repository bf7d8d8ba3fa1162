# A node that had just become ready refused the next write

State: fixed

Cost: one more reading of the clock each time that replies are sent

**Found by** the developers, while they slowed a node to repeat a failure of CI.

**How it showed.** A node took over a second to start, or started long after the last one had stopped. It passed `/readyz`, or answered `NOW`, and a
write sent *after* that got `LAGGING`, as if it had waited through a pause. With a store 0.125 s or more away, most starts did so.

**Cause.** Such a start [counts as a freeze](stalled-log-taken-for-freeze.md), which is noticed just before the node becomes ready. A serving thread learnt
of it at its next tick or read, and distrusted whatever it had by then. The port was last known to be clear up to 0.25 s earlier, so a new connection
was distrusted too.

**Fix.** A thread looks for a pause before it sends replies, and the thread that notices a long freeze looks at the port before it goes on.
A new leader notices this freeze before it applies its first record, and not just after. That was left at first: on a busy machine a client could be
answered in between, and the test failed in 14 of 24 runs under ASan with 24 at a time on 4 cores. It now fails in none of 96.

**Wrong guesses.** The check before replies seemed enough, but it cured only old connections. The kernel's age of a connection is counted in ticks of up to 10 ms,
which is longer than a client takes to connect. A message to the port's thread would race with the client in the same way.

**Test.** `test_a_write_that_follows_a_slow_start_is_taken` in `tests/e2e/availability/test_cold_start.py`
