# MinIO destroys what it wrote without one drive, if another is replaced before it has healed

State: fixed once a leader has run with all drives back. Open before that, where no fix can exist.

Cost: on a MinIO with several drives, the leader asks for their state each second. It keeps listing the store and looking at objects, one at a time: at the newest for up to a tenth of the time, and at all in passes 5 minutes apart. A backup looks at each object of its store, and takes 50 ms for each beyond 50,000.

**Found by** a model-made test of backups, and by the first runs of the tests of [latches](../latches.md).

**How it shows.** Of three drives, the first is away during some writes, and comes back. Then the second is replaced by an empty one. MinIO finds those objects on
one drive only, and deletes that copy as dangling. Putting the second drive back is then too late. Nodes wait, and log the name of what they lack. No answer is wrong.

Unmounting a drive counts as replacing it, if MinIO can write to the bare mount point and that is not on the root file system. In one run it had begun to format that within 3 s.

**Cause.** MinIO acknowledges a write that has no redundancy left, and does not heal it when the drive returns, until something reads it or its scanner comes by.

**What MinIO's source says.** A partial write is queued for healing once, a second later, and forgotten if the drive is still away. A look queues a heal if no drive is offline and some drive
lacks the object. That queue holds 100,000, and drops the rest. A look does not heal an overwritten object of which a drive has an older version, but a leader soon writes every mark again.
The exception is a mark that it has stopped using, which nobody reads. If another drive is replaced before that is collected, MinIO [calls its healing incomplete](../ci.md#a-mark-that-minio-could-not-heal).

**Fix.** `HealAfterOutages`. Once all drives are back, the leader looks at the newest 10,000 objects. After 20 s it does so again, and goes on through the rest at 20 a second.
A new leader does the same, so nothing has to remember when the outage was. A backup store has no leader, so each backup looks at all its objects.
On three drives, MinIO alone had not healed a small store after 60 s. With the fix, it took a few seconds at most.

**The first fix fell short.** It began a pass only after MinIO had reported an outage. A tester of that fix made a drive read-only, or full, for 6 s. No pass followed, and replacing another drive destroyed 9 of 10 values.
MinIO counts only faulty drives and timeouts as errors. So the passes now repeat for as long as the node leads. Reading the fix also showed two smaller faults. A pass was logged as done even if every look had failed,
and now warns instead. And a backup made its looks before it took its pin, while the timestamp that it wanted could expire, so it now makes them last.
A backup also stopped at its newest 10,000 objects, so older ones were never healed. It now goes through all, at full speed until they could fill half of MinIO's queue. A pass ends early if a look fails and the drives are no longer all there.

| Rejected | Why |
| --- | --- |
| Keep the names that were written during the outage | Followers upload values too, and the list would die with the leader. |
| Compare the drives' counts of writes | Writes under way, and heals, move them apart too. |
| MinIO's own call for healing | It needs one more permission of an administrator. |
| Acknowledge nothing while as many drives are away as the parity | One failed drive of three would stop all writes, and the report comes up to 2 s late. |

**What is left.** If the second drive goes before the first is back, or before anything has asked, the object is on fewer drives than its data needs. Only a withheld acknowledgement could have
helped, and MinIO gives the same answer to a write that reached two drives as to one that reached three.

**Tests.** `test_a_leader_heals_what_a_drive_missed_so_that_another_can_go`, `test_a_leader_heals_a_drive_that_was_never_reported_away`, `test_a_pass_whose_looks_fail_is_not_called_done`,
`Drives.ABackupHealsMoreThanItsNewestObjects`, `Drives.HealingEndsOnceTheStoreIsDown`, `test_a_backup_heals_what_a_drive_missed_of_the_last` and `test_a_backup_heals_only_once_it_is_saved`.
In `test_writes_outlive_the_replacement_of_another_drive` no node runs between the two faults, and it is expected to fail.
