# Tests that failed beside a starved MinIO

State: two tests are mended, one failure is traced, and one is not

Cost: none

CI showed these on MinIO, at load averages of 200 to 340 on 32 cores. The causes come from reading.

| Test | Cause | Change |
| --- | --- | --- |
| `test_a_read_from_memory_allocates_nothing` | Once the lease of 1 s lapses, each read rightly asks the store, which allocates. | It uses `STEADY_LEASE`. |
| `test_a_pipeline_that_cannot_be_held_is_answered_and_not_cut_off` | One send spans hundreds of commits in a row and a stall of 11 s, and had 60 s. | It has five times that. |
| `test_a_crowd_of_large_reads_is_served_within_the_budget`, twice | Reads of 2,000 keys got `UNAVAILABLE`, since the store did not answer in time. It is [this limit](many-uncached-keys-time-out.md): behind a proxy that passed 400 gets a second, one such read alone failed. It takes 2,000 gets, and so needed 570 a second. | The read has more time. |

The `UNKNOWN` that the set-up of `test_verify_does_not_visit_blobs_one_by_one` [once got](../ci.md) did not come again in 18 runs, at a load of about 55. Its cause is still unknown.
