# A node with an empty disk said that it was ready

State: fixed

Cost: a cold node passes /readyz later, by the time that it takes to fetch its share

A run on separate machines found it: 16 cold nodes passed `/readyz` within 6.4 s, and failed requests at the peak for up
to 36 s. The documents told the operator to watch a metric.

Readiness looked only at the log. It now also waits, once after each start, until the node has fetched nearly all of the
units whose home it is. Tables of up to 32 MiB in all need no wait. Clients that ignore `/readyz` are served as before.
The run of 16 machines has not been repeated.

`tests/e2e/availability/test_cold_start.py` shows it. A [slow peer](cold-node-waits-for-slow-peer.md) can still fail a read on a node
that is warming.
