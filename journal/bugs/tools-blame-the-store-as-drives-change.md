# `backup` and `restore` exited with 2 as one drive of MinIO returned and another left

State: fixed

Cost: on any S3 server but Amazon's, the tools take 3 s to refuse a mistyped bucket. With several drives they take 2.3 s to refuse an unsafe store. Both exit with 1 if MinIO has a drive away, or withholds its list

**Found by** a model-made test of the tools, in 7 of 9 backups, with at most one of three drives away.

**How it showed.** They said that there was no bucket, or that the store ignores create-if-absent and another must be used.

**Cause.** MinIO gives both answers for a moment when its drives change. Only `serve` allowed for that.

**Fix.** Every tool now asks again for 3 s before it blames the bucket. It blames neither the bucket nor a failed trial unless the drives are reported sound. Otherwise it fails with `UNAVAILABLE`.

**What lost,** on paper. To run the command again by itself would hide the fault, but a `restore` cannot go on in a store that it has begun to fill.

**Tests,** in `tests/e2e/backup/test_absent_drives.py`: `test_a_bucket_that_goes_for_a_moment_is_not_blamed`, `test_a_bucket_that_stays_missing_is_blamed_only_if_no_drive_is_away` and `test_a_failed_trial_condemns_the_store_only_if_no_drive_is_away`.
