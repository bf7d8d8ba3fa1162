# A proxy that repeats an old write, while MinIO hides the log's end, loses a write

State: open. No fix can exist.

Cost: none

**Found by** the design of [latches](../latches.md). It needs both faults at once: a look for the record guards against the first alone, and the mark against the second.

**How it shows.** A proxy sends an old `PUT` of a mark again, after it has answered the first, which lowers the mark. If the last records are out of sight too, a candidate ends the log before them.

**Why no fix can exist.** Let the proxy repeat, for every object that has been overwritten since some moment, the write that it held then. Let the store hide every newer object. The store now
looks exactly as it did at that moment, when a new node had to take over. Varve's own repeats are harmless, since it knows of them, and never uses such a latch again.

**Tried: reading the epoch's other marks too.** A small Spin model, which was not kept, had eight slots, two records under way, three marks and one repeated write.

| The candidate also waits if another mark is | It saves | But |
| --- | --- | --- |
| At or beyond the end | Two hidden records or more | It waits for ever with no fault but a crash: records land out of order, so a later slot is marked while this one never lands |
| Beyond it by as many records as may be under way | Three or more | One or two are still lost |

A real leader has up to eight under way, so only the second rule could be used, and it would save nothing under nine hidden records. Every election would also wait for marks that the dead leader was writing, which MinIO
can keep locked for two minutes, or else skip them and prove nothing. It was not built.

**Test.** `HiddenObjects.OpenBugCutTheLogShortIfOldWritesAreRepeatedToo`.
