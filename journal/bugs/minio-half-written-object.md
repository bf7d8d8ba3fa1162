# MinIO on several drives showed objects that it had not kept

State: fixed

Cost: MinIO with parity on half of its drives is refused until its parity is lowered.

A tester of the core found it. On four drives MinIO needs three for a write and two for a read. A create that a reset cut short stayed on two. The retry got 412, read its own bytes and acknowledged the write, and the blob was later missing.

The gap exists only where parity takes half of the drives. With less, both quorums are the same, and an object that can be read is as safe as one that was acknowledged. MinIO's health checks give both numbers, so the trial refuses
that layout, and says what to set.

Writing every found object again was rejected. Followers find records all the time, a failover on a full store would need room, and an overwrite that is cut short can spoil an object that was sound.

Test: `test_minio_that_reads_from_fewer_drives_than_it_writes_is_refused` in `tests/e2e/durability/test_unsafe_stores.py`.
