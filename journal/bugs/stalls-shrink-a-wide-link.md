# Short stalls halved the writes on a wide link to the store

State: fixed

Cost: on a link that suddenly becomes narrow, the leader takes one more round trip to notice. At 8 Mbit/s some reads are now refused too, in [a case that was already open](bulk-load-collapses-a-narrow-store.md).

**Found by** a tester of [the flight window](bulk-load-collapses-a-narrow-store.md), which caused it.

**How it showed.** MinIO was 150 ms away and stalled for 0.3 s in every 2 s. Twelve loaders got 5 to 6 MB/s, and often `OVERLOADED`, where they had got 9.6 MB/s and no error.

**Cause.** The window took each stall for a queue, and each of the four batches behind it cut the window again.

**Fix.** Only a late batch that was sent after another had been late cuts the window. The case gets 9.9 MB/s and no error, and a loader at 20 Mbit/s still keeps its leader and its reads.

**What lost.** One cut for each stall kept the reads at 8 Mbit/s, but gave 5 to 9 MB/s here, and errors in one run of three. Wide links matter more. Cutting at once for a stall
of over 0.75 s did not save those reads.

**Test.** `FlightWindow.ShrinksForAQueueButNotForAShortStall`
