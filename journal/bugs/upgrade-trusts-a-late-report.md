# An upgrade lost the last writes, if MinIO hid them and reported no drive away

State: fixed. On such a store a node refuses an old log, and `varve upgrade --through TS` needs the log to reach that timestamp ([Old releases](../old-releases.md)). `tests/e2e/durability/test_offline_upgrade.py` has the tests. What follows is the first fix, which is deleted.

Cost: on a MinIO with several drives, 2.3 s more to close a log of 0.2.0 or earlier, or to succeed 0.3.0, even after its handover or in a store that it only made. Both wait while a drive keeps failing.

**Found by** a review of the wait for MinIO's drives.

**How it shows.** The last three records were on three of five real drives, and two of those failed their reads. MinIO called every drive sound, and the new node led without the records, in stores of 0.2.0 and 0.3.0 alike.

**Cause.** Those releases left no marks, so the end of their log rests on a miss, and on MinIO's report of its drives. A drive's state is cached twice, for a second each, and a failed read does not change it.

**Fix.** `DriveWatch`. MinIO also counts each drive's failed operations, and does not cache that count. It must now be the same before the miss and after it. And the miss must be a second one, with clean reports
for over 2 s since the first. The same trial now loses nothing. A candidate waits before its claim, since rivals would take so long a silence after it for a death.

The first fix spared the wait after a handover and in an empty log, as nothing seemed able to follow those. A tester of the fix hid the whole next epoch behind a proxy, and lost its write in 3 runs of 3.
Now only latches spare the wait.

A report that a proxy or a policy refuses [no longer passes for a clean one](hidden-store-taken-for-empty.md).

**What is left.** A proxy may hide every sign that the server is MinIO, or two outages that are too short to be reported may meet both misses. Every answer is then that of a sound store with a shorter log, which must be upgraded.
Nor can this release change what a node of 0.3.0 does.

**Tests.** `test_an_upgrade_loses_no_hidden_epoch`, and `test_an_upgrade_loses_no_hidden_record`, whose case with no sign is expected to fail.
