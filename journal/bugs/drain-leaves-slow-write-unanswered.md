# A drain left a slow write unanswered

State: fixed

Cost: a stop can take 8 s, where it took 5

**Found by** CI, under ASan on a loaded machine: a draining node answered 64 transactions, and 65 committed.

**Cause.** The last write had 1 s before the node exited, though a write may take 4. That the run's write was so slow is inferred, since its timing was not recorded.

**Fix.** It has 4 s. Refusals begin when they did.

**Test.** `test_a_drain_answers_a_last_write_that_is_slow`.
