# No large value committed on a MinIO that took 0.7 s over a request

State: open

Cost: none yet

**Found by** a developer, while measuring [blobs on a slow store](blobs-stay-small-on-a-slower-store.md).

**How it showed.** No write of a value of 4 KiB or more was answered in time, while small ones committed.

**Cause.** The upload and the commit are five requests in a row, and a write has 3.5 s.

**Options.** The blob's reading of the id could run beside the commit, but a commit could then name a misplaced blob. More time would break the promise of an answer in 4 s.

**What failed.** A node timed the store by its regular reading of the id. From 0.58 s on MinIO, it left the values of a commit of up to 1 MiB in the log, for the next flush to move.
Lone values then committed in 2.2 to 2.6 s at 0.72 s. But a model-made test of that fix ran 18 writers of 500 KB at 0.6 s. Only 13 of 39 small writes beside them got `OK`, where 0.3.0
gave 78 of 78, and the large ones failed more often too. They probably filled the records in flight. That is worse than the bug, so the fix was undone. A budget for such bytes was not tried.

**Test.** `OutOfTime.OpenBugFailsALargeValueOnASlowMinio` is expected to fail.
