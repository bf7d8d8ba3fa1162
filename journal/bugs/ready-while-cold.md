# A node with an empty disk said that it was ready

State: fixed

Cost: a cold node passes /readyz later, by the time that it takes to fetch its share

A run on separate machines found it: 16 cold nodes passed `/readyz` within 6.4 s, and failed requests at the peak for up
to 36 s. The documents told the operator to watch a metric.

Readiness looked only at the log. It now also waits, once after each start, until the node has fetched nearly all of the
units whose home it is. Tables of up to 32 MiB in all need no wait. Clients that ignore `/readyz` are served as before.
The run of 16 machines has not been repeated.

A smaller one showed a gap. Four cold nodes shared 400,000 rows on a store that sent 10 MB/s, and each got 2,000 reads a second once it was ready. The leader of four or more
is no unit's home, so it was ready after 3.6 s, and refused 7,700 reads. It now waits until it has copied as much as a home holds, or has little left to copy.
In one run with that, all were ready after 20 to 27 s, and no read was refused. Clients that ignored `/readyz` had reads refused for 16 s, and waited up to 14 s behind their own earlier reads.

`tests/e2e/availability/test_cold_start.py` and `SharedCacheTest.ColdLeaderIsNotStockedBeforeItHoldsAsMuchAsAHome` show it. A [slow peer](cold-node-waits-for-slow-peer.md) can still fail a read on a node
that is warming.

**Tried, and not yet kept.** [A patch](../patches/readers-pass-slow-fills.patch) lets 16 readers get their own blocks after waiting 0.5 s for a unit. Three simulated cold nodes, each with 3.3 MB/s, were each sent 100, 500
and 2,000 reads a second for 60 s. Failed reads went from 423 to 225, from 6,538 to 3,007, and from 82,493 to 83,799. With no limit of 16, the last was 311,486. Its run with 256 nodes was not finished.
