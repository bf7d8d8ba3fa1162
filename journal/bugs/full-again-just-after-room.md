# A small store can be full again just after it has room

State: open

Cost: none yet

**Found by** a failure in CI, and traced by a simulated burst of overwrites in a store of 64 MiB that is a third live.

**How it shows.** The leader says that there is room, and within 0.3 s, with no write, the store is full again. Each spell ends by itself within seconds. The set-up of `tests/e2e/space/test_full_store.py` still allows for this.

**Cause.** [Three causes are fixed](purge-never-gets-the-reserve.md). In the runs that still show it, compaction takes the spare room. Several steps follow one another before the first one's input is deleted, or a step that was chosen in the full store begins just as that ends.

**Attempts.** Asking for a step's room until the spell's first flush had ended changed nothing, nor did asking for it while any flush was due. Both were undone. Having each step wait for the last one's sweep should cure the first way. It was not built, since a slow node can hold a sweep for 10 s, and a leader that once ran short would compact that slowly from then on.

**Test.** `DeletedRows.OpenBugFillTheStoreAgainJustAfterItHasRoom`.
