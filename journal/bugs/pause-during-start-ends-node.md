# A node that was paused while it started exited, and blamed the store

State: fixed

Cost: a directory that hangs during a start is given up on after 20 s, not 10 s.

**Found by** a tester of the fix for [starts on a slow store](slow-store-no-node-starts.md).

**How it showed.** After a pause of 11 s during its search for the newest root, a node exited with `UNAVAILABLE`. The store was sound.

**Cause.** The time for further tries ran from the start, so the pause used it up together with the first try's.

**Fix.** It runs from the first failure, so there is always a second try.

**Test.** `PauseDuringAStart.DoesNotEndTheNode`.
