# A new or restored cluster with few inodes lost its leader for good

State: fixed

Cost: a cluster's first leader writes 64 small objects, and `restore` writes and deletes 400

**Found by** a model-made test of `restore`, with 2 and 5 inodes left. A sweep then showed it after `init` too, for every number from 30 to 400.

**Cause.** `restore` checked only for bytes. And [the reserve held inodes](out-of-inodes.md) only from the log's 448th record, so a log that took the last one before that left none for the checkpoint that would free it.

**Fix.** A leader holds 64 from the start, and `restore` fails with `FULL` unless 400 are left.

| Inodes free after `init` | Before | Now |
| --- | --- | --- |
| 30, 45 | No leader | No leader |
| 60 to 300 | No leader | A leader, which refuses writes from some point |
| 400 | No leader | 1,500 of 1,500 writes |

**An attempt that failed.** `restore` first asked for 48, which is enough for an election. That leader was gone within 100 writes.

**Tests.** `test_a_new_cluster_that_runs_out_of_inodes_frees_itself` and `test_restore_leaves_the_inodes_that_a_leader_needs`.
