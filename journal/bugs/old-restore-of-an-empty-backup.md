# A cluster that 0.1.0 restored from an empty backup answered for the time that it had lost

State: fixed

Cost: a young store of 0.1.0 that has made a checkpoint gives `TOOOLD`, and no longer "empty", before its first write. No row is hidden.

**Found by** the developer of [the wider fix](old-restore-already-served.md), which left it open.

**How it showed.** After the upgrade, a read between the backup and the restored cluster's start said that a key was absent, though the old cluster may have written it then.

**Cause.** The migration took a store with no rows at its horizon for one that `init` had made. The two hold the same objects.

**Fix.** The exemption is gone, so what is in doubt is refused. It had been kept so that old stores open whole, but a span in which the store has no rows hides none.

**Tests.** `ServedRestore.RefusesItsLostTimeIfTheBackupWasEmpty` and `ServedRestore.HidesNoRowIfItStillHasAllItsWrites`.
