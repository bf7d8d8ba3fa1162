# An overloaded store costs scans that need only memory

State: fixed

Cost: none

**Found by** a model-made test of the storage layers.

**How it shows.** Once other clients have overloaded the store for 2 s, a short `RANGE`, a `SCAN` or a `HISTORY` of rows in ingest often gets `UNAVAILABLE`. A `GET` of the same rows is answered.

**Cause.** A range or a history that is marked for shedding is refused at once. A read of keys is refused only after it has missed memory.

**Fix.** Only `Snapshot` refuses now, at the point where it would fetch. The same mistake refused a large value that was in the memory cache, its `EXISTS` and `STRLEN`, and reads behind
one that had timed out. A second way to shed, for a read that found no memory to run ahead in, took no notice of what the read needed, and is gone.

**Tests.** `BusyStoreReads.RefuseNothingThatNeedsOnlyMemory`.
