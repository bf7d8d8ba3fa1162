# After a refused DISCARD, a GET answered QUEUED

State: fixed

Cost: none

A review of the refusals left it as a lead. When the tail of a long pipeline gets `OVERLOADED`, a `MULTI` in it opens an
aborted transaction, so that its commands cannot apply singly. A refused `EXEC` ended that, but a refused `DISCARD` did not.
The connection's next `GET` then got `QUEUED`, which redis-py returns as the value.

A refused `DISCARD` or `RESET` now ends the transaction too. One with arguments does not, as in Redis.

Test: `test_a_discard_that_was_turned_away_still_ends_its_transaction` in `tests/e2e/writes/test_refusals.py`.
