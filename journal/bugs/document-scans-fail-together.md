# Scans of small documents fail where they should be slowed

State: fixed

Cost: on a busy store a page of large values is shorter, its scan drops what it had read ahead, and the gets under way at its end are wasted

**Found by** a model-made test of the storage layers.

**How it shows.** Twelve clients each scan their own uncached values of 4 KiB, in default pages, from a store that serves 1,000 gets a second. Eleven get `UNAVAILABLE`. At 250 gets a second a lone scan does. Retries get through in the end.

**Cause.** A page's rows are chosen first, and its large values are then fetched, all or none. That can take 1,000 gets, and the deadline grows only with bytes.

**Fix.** A page asks for no value after its first second, waits half a second more, and ends before the first value that it lacks. That alone would not do: 25 pages
with 128 gets each make a line in which the last page's first value is too late. So a page has one get under way, and asks for more, or reads ahead, only while the line is short.

Twelve scans now finish at 1,000 gets a second, and at 250, where they use 90% of that rate. So did 45 scans on three nodes.

**What is left.** `HISTORY` and a read of many keys have no pages, so they still [need all their values in time](many-uncached-keys-time-out.md).

**Nearby.** A page that had to wait for memory kept what its scan had read ahead for 40 s, even if its client had gone. It now gives way after 2 s, as between pages.

**Tests.** `BusyStoreReads.ShortenADefaultPageOfDocumentsAndLoseNoRow` and `OnlySlowScansOfDocumentsThatRunSideBySide`. In `ReadAheadTest`,
`PageThatEndsForASlowStoreSendsOnlyItsWholeRows` and `ScanThatIsGivenUpWhileItWaitsForMemorySoonGivesWay`.
