# `PURGE` said `OK`, and left a large value beside a shared one

State: fixed before its release

Cost: a purge of a range that may have had large values reads every table of pointers once more

**Found by** reasoning, and then shown in a scenario.

**How it showed.** Two large values shared a blob. An `EXPIRE` was pipelined behind the write of one, and the other was deleted. `PURGE` of the deleted key replied `OK`, and its bytes stayed in the blob.

**Cause.** A change of expiry that finds a large value newer than its evidence gives the new version the same pointer. A blob's live bytes are a sum over pointers, so that value counted twice until the older version was compacted away.
The blob seemed to have no dead bytes, and the purge drained only those that had some.

| Option | Verdict |
| --- | --- |
| Never share a pointer | A pipelined `SET` and `EXPIRE` of a large value would always be refused. |
| Mark the blob when the pointer is shared | A new stored field, which the log, flushes and deltas must all carry |
| Drain every blob that a client wrote | Rewrites all documents, even where none has died |
| **Look for two versions with one pointer** | Chosen. They are neighbours in the order of rows, and a drain reads those tables anyway. |

**Test.** `Purging.FindsALargeValueBesideOneThatAChangeOfExpiryShares`.
