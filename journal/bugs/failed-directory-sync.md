# A sync that followed a failed one was trusted

State: fixed

Cost: none. A create makes the same calls as before, in another order.

The independent review of disks and their faults found it.
On ext4 with no journal, the sync of `blobs/` failed once. The create was sent again, found its own object, synced the folder and was acknowledged. After a power cut the blob was gone.
Linux marks the block clean when its write fails, so the second sync had written nothing.

- A create opens the folder before its rename, so it hears of any failed write of its name, whoever's sync met it.
- After a failed sync the object's file gets the sticky bit. That needs no room, and every process sees it.
- A durable get that finds the bit exchanges the file for a copy, which changes the folder's block, and syncs again. Renaming it away and back
  would have hidden a record for a moment.
- A new folder whose sync fails is removed, so that the next attempt makes it anew.

Another process can still trust the name if it opens the folder and syncs it between the failure and the mark, or if the writer dies before its own sync and another's fails. Marking every file until its sync has
succeeded would close that. It was rejected because followers would then copy the records that they poll, and a failover would need room for copies on a full disk.

Tests: `ObjectWhoseSyncFailedSurvivesOnceAnyNodeHasFoundIt` and `FolderWhoseSyncFailedIsNotTrusted` in `tests/store/power_cut_test.cc`. The review's script, on a
real loop device, now keeps the value too.
