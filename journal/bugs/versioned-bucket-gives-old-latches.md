# In a bucket with versioning, MinIO gave a latch's old bytes, and acknowledged writes were lost

State: fixed

Cost: on MinIO, even with one drive, versioning must be off or suspended, for backups too. While it is on, no write is acknowledged and no node starts. A bucket with Object Lock cannot suspend it.

**Found by** a model-made test of the core.

**How it showed.** The first of three real drives was away during 50 writes, and the leader was killed. With the second away, a new node led without any of them, and `verify` passed.

**Cause.** [Latches](../latches.md) assume that MinIO never gives bytes that it has replaced. With versioning, an overwrite replaces nothing, and MinIO gives the newest version that enough drives have. So a raised mark read as down.

**Fix.** A write of a latch fails if its answer names a version of MinIO's, and so does a read. A write that succeeds has thus replaced the one version that can be believed.
The first rule covers versioning that is turned on under a running cluster. The second covers the versions that such failed writes leave, which could otherwise show through a later write.
The protocol already allows for a failed write that leaves a latch unreadable, so a cluster goes on by itself once versioning is suspended. The trial reads one of its objects as a latch, so every command that writes is refused at once, with no further request.

In three runs of 70 s, versioning was turned on and off several times a second while leaders were killed. None of 7,653 acknowledged writes was lost, and a leader always followed.
After 80 s with it on, writes resumed within 0.5 s. Meanwhile each candidate's try adds a version to the gate, which came to about 100 KB.

| Rejected, on paper | Why |
| --- | --- |
| Ask for the bucket's setting in each trial | It needs one more permission, and misses the 30 s between trials. |
| Refuse any version, from any server but Amazon's | It would shut out servers that cannot stop giving versions. MinIO's are UUIDs, which shows even behind a proxy. |
| Delete the old version after each write | That is one more request in each commit, and defeats what the bucket's owner asked for. |

**A copy,** as a model-made test of the fix found, has nothing but versions if it was made while versioning was on. It had no leader even after a suspension, and `verify` failed. `verify` only checks seals, so it now reads any version.
A node cannot tell such a latch from one that shows through a later write, so it still waits, and now names both cures: copy the store again, or run `takeover --store-is-whole`.

**What is left.** A proxy that drops `x-amz-version-id` hid all this, [until trials asked the bucket too](proxy-hides-versioning.md). An object that was written with versioning stays under its delete marker, so it can show again while drives are away, as after a power cut that undoes a delete.

**Tests.** `tests/e2e/durability/test_versioned_bucket.py`, above all `test_no_acknowledged_write_is_lost_to_an_old_version_of_a_mark`, and `S3.AVersionOfMiniosIsNoLatch`.
