# MinIO destroys what it wrote without one drive, if another is replaced before it has healed

State: open

Cost: none yet

**Found by** a model-made test of backups, and by the first runs of the tests of [latches](../latches.md).

**How it shows.** Of three drives, the first is away during some writes, and comes back. Then the second is replaced by an empty one. MinIO finds those objects on
one drive only, and deletes that copy as dangling. Putting the second drive back is then too late. Nodes wait, and log the name of what they lack. No answer is wrong.

Unmounting a drive counts as replacing it, if MinIO can write to the bare mount point and that is not on the root file system. In one run it had begun to format that within 3 s.

**Cause.** MinIO acknowledges a write that has no redundancy left, and does not heal it when the drive returns, until something reads it or its scanner comes by.

**Not yet tried.** A leader could ask for each object that was written during an outage as soon as the drive is back, since that starts its healing. That leaves the
seconds which healing takes. Holding writes while a drive is away is not enough by itself, since the last objects before the outage is noticed are the newest.

**Test.** `test_writes_outlive_the_replacement_of_another_drive`, which is expected to fail.
