# An overloaded store costs scans that need only memory

State: open

Cost: none yet

**Found by** a model-made test of the storage layers.

**How it shows.** Once other clients have overloaded the store for 2 s, a short `RANGE`, a `SCAN` or a `HISTORY` of rows in ingest often gets `UNAVAILABLE`. A `GET` of the same rows is answered.

**Cause.** A range or a history that is marked for shedding is refused at once. A read of keys is refused only after it has missed memory.

No fix has been tried.

**Test.** `BusyStoreReads.OpenBugRefuseAScanThatNeedsOnlyMemory`.
