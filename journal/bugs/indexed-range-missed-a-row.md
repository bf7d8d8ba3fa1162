# An indexed `RANGE` left out a row, once

State: open, and not reproduced

Cost: none yet

**Found by** the model-made audit of features, at dd5d5e05 on a directory, seed 5103: one page of 62,917.

**How it showed.** A follower answered a reverse page with `LIMIT 7` and `WHERE s = "held"` without a row that matched. The row was 0.43 s old and 352 bytes, and still its key's newest.
Another node had given it 0.2 s before, and a third gave it 4 s later, from tables. So the stored entry was right, at least by then. The index had long been ready.
Around it, other indexes were dropped and created, a `PURGE` made about seven checkpoints a second, the memory cache had 1 MiB, and the machine had a load of 140.

It was the only matching row of that follower's pages which was written in a span of 0.6 s, so a whole generation's or flush's entries may have been missing. The key's two versions before it were malformed JSON.

**What was tried.**

| Attempt | Result |
| --- | --- |
| Four more audits, and 330,000 pages of a tighter load that compares the index with a scan | No miss |
| A reading of the candidates, the entries of ingest and their tree, flushes, deltas, reverse cursors, the search and the JSON reader | No fault found |
| LZ4's partial decompression, which only real disks reach, on 60,000 blocks of such rows | No difference |

**Test.** None can fail for certain. The audit's promise `filters-are-exact` and the simulator's comparison of lookups with its model would show it again.
