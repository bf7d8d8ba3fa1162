# `upgrade --through` took a time in seconds as proof

State: fixed

Cost: none

**Found by** a [model-made review](../review-of-the-loss-fixes.md).

**How it showed.** `--through 1799563000`, as `date +%s` gives it, printed "The log reaches 1799563000" and upgraded the store. So did 0 and -1.
On a store that hides the end of its log, the hidden writes would have been lost.

**Cause.** Timestamps are microseconds, so every log reaches a number in a coarser unit.

**Fix.** A number that would be a date before 2001 is refused. A real timestamp that is too early still proves only that much.

**Test.** `test_a_time_in_seconds_is_no_proof` in `tests/e2e/durability/test_offline_upgrade.py`.
