# A proxy that repeats an old write, while MinIO hides the log's end, loses a write

State: open. No fix can exist.

Cost: none

**Found by** the design of [latches](../latches.md). It needs both faults at once: a look for the record guards against the first alone, and the mark against the second.

**How it shows.** A proxy sends an old `PUT` of a mark again, after it has answered the first, which lowers the mark. If the last records are out of sight too, a candidate ends the log before them.

**Why no fix can exist.** Let the proxy repeat, for every object that has been overwritten since some moment, the write that it held then. Let the store hide every newer object. The store now
looks exactly as it did at that moment, when a new node had to take over. Varve's own repeats are harmless, since it knows of them, and never uses such a latch again.

**Test.** `HiddenObjects.OpenBugCutTheLogShortIfOldWritesAreRepeatedToo`.
