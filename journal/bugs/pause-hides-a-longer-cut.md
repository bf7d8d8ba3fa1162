# A pause of the node hides a cut of up to 9 s, and a write that was given up commits

State: open

Cost: none

**Found by** a tester of [the fix for resets in a cut](reset-in-a-cut.md), which raised the bound from 6 s.

**How it shows.** Clients were cut off for 7.3 s while their node was paused. They gave up and wrote newer values elsewhere. Their kernels then resent the old writes, and 9 of 12 committed.

**Cause.** A paused node cannot see the silence, and the kernel now resets only after 9 s, so that a running node gets there first. The fix stays, since the bug that it cured
lost writes after a cut alone.

**To try.** After a pause of 2.5 s, treat every connection as if it had missed a probe. That should cover clients that close, in shorter cuts too.

**Test.** `test_a_write_that_a_cut_held_while_the_node_was_paused_does_not_land_on_a_newer_one` in `tests/e2e/test_late_writes.py` is expected to fail.
