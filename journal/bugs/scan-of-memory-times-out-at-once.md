# A scan of memory timed out at once

**Seen.** In the simulator, a `RANGE` got "the store did not answer in time" in the moment that it was opened, while the store was sound. No data was lost, and no answer was wrong.

**Cause.** Once a connection's reads have waited in vain for the store, its next ones keep to memory, and have no time left to wait. A scan that took more than one turn was then still running when its time was looked at.

**Fix.** A read that keeps to memory for that reason has the usual 3.5 s.

**Test.** `ReadBacklog.ThatWaitedInVainLetsAScanOfMemoryTakeSeveralTurns` fails without the fix. The seed itself no longer takes that course, so it was not run again.
