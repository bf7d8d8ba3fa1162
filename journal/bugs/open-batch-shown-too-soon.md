# On a slow store, a date showed a write over 0.5 s too soon

State: fixed

Cost: more lines of the calendar on a slow store. If batches stay open for 0.5 s, each takes one, and [old dates are crowded out](dates-that-are-not-exact.md) within minutes.

**Found by** a model-made test of the core, with steady writes, a store 0.4 s away, and no fault.

**How it showed.** Dates showed writes that `LATEST` had lacked over 0.5 s later.

**Cause.** A line shows each commit from its own timestamp, but was checked only at a batch's close. A batch stays open while the log has no room.

**Fix.** A line takes a batch only if its first commit is within the limit too.

**Tests.** `DatesOnASlowStore.ShowNoWriteTooSoonThatWaitedInAnOpenBatch`, and `tests/e2e/clocks/test_dates_on_a_slow_store.py`.
