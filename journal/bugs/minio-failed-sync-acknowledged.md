# A record was acknowledged though MinIO's disk had failed its sync

State: fixed

Cost: on S3 servers other than Amazon's, a second write after each root, beside the reading of the id

A model-made test of disks found it, on one drive with ext4. MinIO makes a name durable with `sync`, which reports no error, so it answered 200 after the journal had failed.
The reading of the id and the look at the gate were served from memory. After a restart the last acknowledged key was gone.

Such a file system refuses every later write. So a record now counts only once a write that began after its answer has succeeded. That is the write of its [mark](../latches.md). A root is followed by a write of `probes/sync`, which may also find the store full.
To wait for the next record would save that request under load, but would hold a lone write until the next heartbeat.

**Test.** `test_a_write_is_not_acknowledged_if_the_disk_fails_in_its_sync`.
