# On a slow store a new leader's first leases were over before they were confirmed

State: fixed

Cost: Around a lapse a record's lease is 6 to 9 times the quicker of the last two requests, where it was 5 times. A leader that dies just then is
replaced that much later. With the default lease, stores under 0.1 s away are not affected.

**Found by** the simulator's lasting partitions: seed 71.

**How it showed.** With a store 0.4 to 0.8 s away, a new leader served nobody for 7 s. Its followers complained, and it handed over again for no
reason, so that the cluster took longer than promised to settle.

**Cause.** The lease around a lapse was reckoned from the quicker of two requests, which on an uneven store is luck. And a record's twin (L12)
had added a request that the sum left out.

**Fix.** The lease covers three listings and three creates. Each counts as the slower of the last two, but at most half as much again as the quicker,
so that a single stall still changes little. In 200 handovers, the median time with no lease after the first record fell from 1.5 s to none,
and the longest from 4 s to 1.6 s.

**Wrong guess.** Seeds 902021185, 906026453 and 972599 looked the same, but their leaders had under 200 bytes of records in flight, so that one batch
took several rounds of creates under one lease. No real node is set up so, and the simulator now adds the extra rounds of four batches to the promised time.

**Test.** `UnevenStore.LetsANewLeaderServeFromItsFirstRecord`
