# Some requests need more of a distant store's answers than they have time for

State: open

Cost: none

**Found by** the developers of the fixes that are linked below, as what each left.

**Cause.** A node promises an answer within 4 s and the time for the transfer. Each of these needs a chain of requests that takes longer.

| What fails | A request takes | Test, in `OutOfTime` |
| --- | --- | --- |
| [A value of 4 KiB or more](no-time-to-upload.md), with `UNKNOWN` | 0.9 s, on MinIO | `OpenBugFailsALargeValueOnASlowMinio` |
| [A read at a node that has yet to load its indexes](cold-read-on-a-slow-store.md) | 0.95 s | `OpenBugFailsAReadAtANodeThatIsWarming` |
| [One read of 8,000 uncached keys](many-uncached-keys-time-out.md) | 30 ms | `OpenBugFailsAReadOfVeryManyUncachedKeys` |
| [The first pinned read after its table was collected](pinned-read-misses-collected-table.md), on a node that is cut off from its peers | 0.7 s | `OpenBugFailsTheFirstPinnedReadAfterItsTableWasCollected` |

**What lost,** on paper. More time would break the promise, and clients would time out and send the request again. Shorter chains, or more requests at once, would move each limit and remove none. No fix was built.

Reads that [queue at a cold node under load](ready-while-cold.md) have no test of their own.
