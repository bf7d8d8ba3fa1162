# Scans of small documents fail where they should be slowed

State: open

Cost: none yet

**Found by** a model-made test of the storage layers.

**How it shows.** Twelve clients each scan their own uncached values of 4 KiB, in default pages, from a store that serves 1,000 gets a second. Eleven get `UNAVAILABLE`. At 250 gets a second a lone scan does. Retries get through in the end.

**Cause.** A page's rows are chosen first, and its large values are then fetched, all or none. That can take 1,000 gets, and the deadline grows only with bytes.

No fix has been tried.

**Test.** `BusyStoreReads.OpenBugFailADefaultPageOfDocuments`, with a lone scan.
