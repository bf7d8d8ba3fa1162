# A leader of 0.2.0 acknowledges a write after the upgrade, if the store lets its creates replace objects

State: open

Cost: none

**Found by** the design of [the migration](../migration.md).

**How it shows.** An old leader is frozen with its clock while the store is upgraded. It wakes, its record replaces the closing fence, and its twin replaces the fence's. It acknowledges the write, which the new cluster never has.

**Cause.** That release learns that it is deposed from a create that fails, and its code cannot be changed.

**What lost.** The migration's entry lists two other ways to close the log, each of which such a store defeats too. To take the late record in would change history that the new cluster has already served.

**Test.** `OldNodes.OpenBugLoseAWriteWhoseRecordReplacesTheFenceAndItsTwin` plays the old leader's creates. The real one must also miss the stopper in a listing, which the test leaves out.
