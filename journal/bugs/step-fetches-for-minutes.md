# One step of compaction fetched small values for minutes, and writes were refused

State: fixed

Cost: a table with many values to move is rewritten once for each 3 s of fetching

**Found by** [loading the 3 TB](../three-terabytes.md), on a store 30 ms away and a busy machine.

**How it showed.** One merge took 180 s. The runs reached 17, flushes waited, ingest filled, and every write was refused for over a minute.

**Cause.** A merge also moves the values of draining blobs, up to 512 MiB of them. These were 13,000 values of about 20 KB, with a get for each.

**Fix.** A step moves no more values once it has fetched for 3 s. It first finishes the blob that it has begun.

**Test.** `BlobCollection.StepEndsSoonThoughEachValueTakesARequestToASlowStore`.
