# A small store can be full again just after it has room

State: open

Cost: none yet

**Found by** a failure in CI, and traced by a simulated burst of overwrites in a store of 64 MiB that is a third live.

**How it shows.** The leader says that there is room, and within 0.3 s, with no write, the store is full again. Each spell ends by itself within seconds. The set-up of `tests/e2e/space/test_full_store.py` still allows for this.

**Cause.** [Three causes are fixed](purge-never-gets-the-reserve.md). In the runs that still show it, compaction takes the spare room. Several steps follow one another before the first one's input is deleted, or a step that was chosen in the full store begins just as that ends.

**Attempts.** Asking for a step's room until the spell's first flush had ended changed nothing, nor did asking for it while any flush was due. Both were undone.

Three more were measured with the test's load, which keeps 8 MiB live. Each had 30 spells in stores of 24, 28 and 32 MiB, with a rest of 0.3 s or 3 s after each spell.

| Change | Spells of 180 that came back with no write |
| --- | --- |
| None | 11 |
| Each step waits for the last one's sweep, which was the favourite | 11 |
| The store stays full while a step is due | 10 |
| A spell ends only with a step's room to spare, whether or not one is due | 0 |

So the forecast of the next step is probably what fails. The last change also gave 0 of 120 in stores of 16 to 22 MiB, against 14, and passed the scenarios of space and 300 seeds.
It was not kept. By the reserve's sizes, a store of 64 MiB that is full of live rows would then refuse writes until a fifth or more was deleted, which is worse than a few more seconds of `FULL`.
Asking for that room only in a spell's first seconds has not been tried.

**Test.** `DeletedRows.OpenBugFillTheStoreAgainJustAfterItHasRoom`.
