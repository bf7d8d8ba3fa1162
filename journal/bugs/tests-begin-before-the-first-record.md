# Cluster tests began before the leader's first record

State: not a bug of the product, and the tests are mended

Cost: none

CI failed `test_old_or_damaged_note_is_harmless` and `test_a_false_condition_does_not_pass_a_write_that_got_unknown` now and then.
A model-made review made both fail at will, with 100 ms between the node and its store.

The harness took a node for ready once it answered `NOW`. A new leader answers that before its first record has landed. So one test found
no record to wait for, and the other stalled the store before any write could be sent, and rightly got `NOLEADER`.

`Node.wait_until_ready` in `tests/e2e/harness.py` now also waits for a new store's first record. The first attempt waited for each new leader's,
which would have kept tests of crashes from reading before it. Committing a write instead would
have changed the data and the counters that other tests check.

Two related faults of the harness were mended with it:

- `wait_until` took any error for "not yet", so a passing `CORRUPT` could not fail a test of failing drives. It now raises that one.
- Tests with no fault found the leader once and relied on it, though 0.25 s without a core moves the lead. They now use `STEADY_LEASE`.
  Tests of faults keep their leases.
