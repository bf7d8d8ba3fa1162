# A transaction that was overtaken by a pause blamed the store

State: fixed

Cost: none

The audit found it (`errors-have-causes`, seed 368531). A follower was paused for 6.5 s just as it had begun a `SET ... GET`, which was
waiting for the leader's proof. At the thaw it got `UNAVAILABLE`, "the store did not answer in time", though the store was sound. Nothing was applied.

A transaction has a time limit 250 ms past its session's, so that the session's exact error comes first. A pause passes both at once, and
then the transaction's own timer won. It cannot tell what a read waits for.

The session now gets that margin after a pause too, and answers `LAGGING`. The deadline for submitting the write does not move.
Calling every such timeout `OVERLOADED` would have been shorter, but would have hidden a slow store from a transaction of several reads.

Test: `test_a_transaction_that_a_pause_has_overtaken_does_not_blame_the_store` in `tests/e2e/writes/test_refusals.py`.
