# A store whose listings were empty passed the trial

State: fixed

Cost: The trial takes two more listings.

The independent review of stores found it. MinIO drops the leading slash of `s3://bucket//varve` from keys, but not from a listing's prefix. So nothing was collected, and a lost record was passed over.

The trial now lists its objects before and after it deletes them. A listing of such a prefix on MinIO fails with the name to use, which covers the commands that only read. The name itself is not refused,
since on Amazon S3 it may hold a working store.

Tests: `test_the_trial_checks_listings_and_deletes` and `test_a_prefix_that_minio_cannot_list_is_refused` in `tests/e2e/durability/test_unsafe_stores.py`.
