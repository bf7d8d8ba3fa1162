# A pickup that met a stall of the store pruned rows that it could not read back

State: fixed

Cost: a pickup whose warming fails waits for one more batch

**Found by** a timed trial of deputies under a stall of 10 s. In one run of three, 7,500 reads failed.

**How it shows.** The store stalls after a node has read a manifest, and before it has the new tables. Four seconds later, reads of recently written rows get `UNAVAILABLE`, though the node had them in memory.

**Cause.** `Checkpoint::Warm` gave up in silence, and the pickup pruned ingest all the same.

**Fix.** If warming fails, and no batch from after that arrives within a second, the node warms again. It goes on once the log moves, or ingest is full. The older checkpoint's tables stay on its disk meanwhile.

**What lost.** To put off every pickup whose warming failed, while ingest has room, was the first plan. But warming also runs out of time under heavy compaction. The node would then hold its checkpoint for longer than the leader waits (G2). A log that stands still needs no such limit.

**Test.** `StalledPickup.PrunesNothingUntilTheStoreIsBack`, with requests that hang and that fail.
