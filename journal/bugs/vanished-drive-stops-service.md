# A drive of MinIO that was away for a moment stopped a node's service for good

State: fixed

Cost: one more get for each trial

It began as a lead, that a drive which has just failed gives `NoSuchBucket`, and a tester of the operator's tools found its second half. A service does not
restart a node that exits with 2. With the drive covered for 10 to 300 ms during each start, 3 starts of 43 did, in two ways.

Any step of a start took `NoSuchBucket` for a wrong setting. [An earlier fix](read-only-drive-stops-service.md) had exempted only the reading of the
id and the trial. Now the settings are blamed in one place: if the id cannot be read by a node that has never run.

And racing creates of the trial won both on the drive and in the bare mount point, so a starting node or a leader condemned the store. A failed trial now
counts only if the id was there before and after it, and no request of it found the bucket missing. Otherwise a leader tries again later and a start
exited with 1, and [now waits](false-missing-bucket-ends-a-start.md). The tester suggested repeating the trial. That was rejected: a second pool that takes few objects fails only some trials, and would be forgiven.
So an absence that begins and ends within one trial, and leaves no such sign, still gave 2, until [a later fix](start-during-cut-link-exits-2.md).

Tests, in `tests/e2e/durability/test_failed_drives.py`: `test_a_bucket_that_goes_during_a_start_is_waited_for` and
`test_a_drive_that_goes_during_the_trial_does_not_condemn_the_store`.
