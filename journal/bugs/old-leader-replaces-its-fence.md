# A leader of 0.2.0 acknowledges a write after the upgrade, if the store lets its creates replace objects

State: fixed. A store that can replace objects is upgraded offline, with its old nodes stopped ([Old releases](../old-releases.md)).

Cost: none

**Found by** the design of [the migration](../migration.md).

**How it shows.** An old leader is frozen with its clock while the store is upgraded. It wakes, its record replaces the closing fence, and its twin replaces the fence's. It acknowledges the write, which the new cluster never has.

**Cause.** That release learns that it is deposed from a create that fails, and its code cannot be changed.

**What lost.** The migration's entry lists two other ways to close the log, each of which such a store defeats too. To take the late record in would change history that the new cluster has already served.

One more way was read in the source of 0.2.0, and not built. On MinIO its leader reads `cluster` after each create, and acknowledges nothing if it cannot unseal that. So to write the id again in the new format would stop it.
But an overwrite that is cut short while a drive is away can leave neither version readable, and every object of the store is sealed with that id. That would stake the whole store, in every upgrade, against a write that needs four faults at once.

**Test.** `OldNodes.OpenBugLoseAWriteWhoseRecordReplacesTheFenceAndItsTwin` plays the old leader's creates. The real one must also miss the stopper in a listing, which the test leaves out.
