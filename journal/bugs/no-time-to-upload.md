# No large value committed on a MinIO that took 0.7 s over a request

State: fixed, for commits of up to 1 MiB

Cost: on such a store, those values pass through the leader, the log and every node's ingest, and are written twice

**Found by** a developer, while measuring [blobs on a slow store](blobs-stay-small-on-a-slower-store.md).

**How it showed.** No write of a value of 4 KiB or more was answered in time, while small ones committed.

**Cause.** The upload and the commit are five requests in a row, and a write has 3.5 s.

**Options.** The blob's reading of the id could run beside the commit, but a commit could then name a misplaced blob. More time would break the promise of an answer in 4 s.

**Fix.** A node times the store by its regular reading of the id. If two in a row leave no time for an upload, a commit's values stay in it, and the next flush moves them to a blob.
That begins at 0.58 s on MinIO, and at 0.88 s elsewhere. A commit of over 1 MiB is still uploaded. It has 0.5 s more for each MiB, which can be too little from about 0.75 s on.

**Test.** `SlowLargeValue.GoesThroughTheLogIfThereIsNoTimeToUploadIt`.
