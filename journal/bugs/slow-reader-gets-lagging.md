# Pipelined reads with a write behind them got LAGGING if the client read late

State: fixed

Cost: a pipelined write waits until the `LATEST`, `RECENT` and age reads before it have been fetched, unless they lie between two writes.

**Found by** the audit of an earlier change, which the docs then admitted. The review of known bugs showed that 0.1.0 had
answered such reads.

**How it showed.** Twelve reads of uncached 4 MiB values and one `SET` were pipelined, and the replies taken after the
retention. Most of the reads got `LAGGING` from a healthy node.

**Cause.** The write went as soon as the reads had timestamps. They then ran out of room for reading ahead, dropped
their Views, and had to keep those timestamps, which the horizon passed while the client was slow.

**Fix.** The write waits until those reads have finished, so one that starts again can take a new timestamp. Keeping
their Views was not built: a slow client would hold ingest, and the tables would be collected under it all the same.

`LATEST` reads between two writes still get a timestamp between theirs, and are refused if the client leaves them for
longer than the retention, as in 0.1.0.

**Tests.** `test_nor_does_it_cost_them_reads_that_must_be_fetched` in `tests/e2e/limits/test_slow_readers.py`, which fails without the
fix. Two scenarios that had a write overtake a running read now do that with a read between two writes.
