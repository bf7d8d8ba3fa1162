# A drain that ran out of time cut off writes that then committed

State: fixed

Cost: a stopping node starts writes, and waits for a transaction, for 4 s and not 5

**Found by** the third independent review of the clients.

**How it showed.** Twenty callers shared one connection of ioredis, on which a `WATCH` had been left open. A rolling restart left their counter 20 too high,
with no error.

**Cause.** [A drain waits for a watch](ioredis-loses-watch.md), so it went on starting writes until its 5 s were up, and exited with some at the leader.
ioredis sent those again. A backlog of over 5 s ended in the same way, in 0.1.0 too.

**Fix.** For its last second a drain waits for no transaction, and refuses with `LAGGING` the writes that it still owes an answer. Closing those connections too
would be simpler, but would leave requests unanswered that came before the signal. A write that takes over a second at that moment, which takes a second fault,
is still cut off, as by a crash.

**Test.** `test_a_drain_that_runs_out_of_time_answers_each_write_that_commits` in `tests/e2e/writes/test_transactions.py`
