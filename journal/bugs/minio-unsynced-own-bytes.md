# A create whose connection was reset was acknowledged before MinIO had synced

State: partly fixed

Cost: On MinIO, a create that finds its name taken costs one more create and a delete.

A tester of the core found it. MinIO renames an object into place and then syncs, and drops its lock if the client goes in between. The retry got 412, read its own bytes and acknowledged the write, which a power cut then lost.

Each of MinIO's syncs covers the whole disk. So after a 412 from MinIO, Varve makes an empty object under `probes/`, and goes on only once that is answered. Writing the object itself again could spoil a sound one.

A new leader's fence does the same for the records that it found by looking. A follower that reads a record from the store does not wait for a sync, so in that same window it can show a write that was never acknowledged, and that a power cut then undoes. Waiting
would cost it a create for every record. A full store, and a pool whose erasure sets are on different servers, are not covered either.

Test: `OwnBytesOnMinioCountOnlyAfterALaterCreateHasSynced` in `tests/store/s3_test.cc`.

Expected to fail: `test_a_follower_waits_for_a_sync_of_minio` and `test_a_resent_create_waits_for_a_sync_of_a_full_minio` in `tests/e2e/test_open_gaps.py`. They show the missing wait, and cut no power.
