# A read by date got LAGGING for a timestamp that its node had applied

State: fixed

Cost: none

The audit found it (`past-reads-go-on`), in [the fix for dates just after a thaw](date-just-after-a-thaw.md). A read by a date 1 s old was waiting for that
date to settle when its node was paused for 6.7 s. At the thaw it needed the store, had no time left, and got "could not catch up".

The wait for a date counted as catching up. A read that began with only that wait, and opens over 2 s later, can only have been paused, so it now gets its time anew.
Never counting the wait would have let a read take 5.25 s on a store that hangs.

The audit later found it again. The record fits two causes, and both are cured. Records that had waited through the pause were applied as new, which
made the date young again. So a read now keeps the soonest moment at which any View let it settle. And a pause could fall between a look at the read and the check of its time,
which now starts anew too. No test can aim a pause there.

Tests: `DateSettling.*`, and `test_a_pause_while_a_date_settles_is_not_taken_for_lag` in `tests/e2e/reads/test_uncached_reads.py`.
