# The fault run's test of its own checker failed now and then

State: fixed

Cost: that test takes two to five runs of 20 s, and not one.

**Found by** a developer, in a run of the tests after an unrelated change. A build from before the change did it too.

**How it showed.** `test_a_read_that_trips_over_collection_is_caught` failed in about two runs of five, on a loaded
machine, with "all promises held".

**Cause.** The checker was right: in those runs the scans were answered, so the planted bug had not fired. Whether they
meet a deleted table depends on what compaction replaces during the pause, and on a race with the woken node's jump.

**Wrong guesses.** Having the planted bug also skip warming, keep no file open and delay the jump left one miss in
six or so. That was taken out again.

**Fix.** The test looks in the recorded history for the planted error, and starts another run only if no client got it. The
first run in which one did must fail the checker, and 40 runs without one fail the test. Ten were too few: on a crowded machine
the bug fired in 2 runs of 10, and one CI run saw ten misses in a row.
