# A node that starts while a link inside MinIO is cut stays down

State: fixed

Cost: a store that has really become unsafe is condemned about 10 s later

**Found by** a model-made test of the core.

**How it shows.** A pool of three servers has just restarted, and the link between two is cut while a node starts. The node exits with 2, saying that racing creates both succeeded. It was seen twice.

**Cause.** From reading: MinIO can let two creates win while its view of the drives changes. `TryOutStore` condemns a store for one such race, even if it has passed before.

**Fix.** On a store that has passed before and may be MinIO, a failed trial is followed by up to three of 128 races, 3 s apart. The store is condemned if none is clean.

A plain repeat [had been rejected](vanished-drive-stops-service.md), since a small second pool fails only some trials. Pools are now [counted directly](unsafe-stores-accepted.md), and
a store that misjudges one race in 30 is cleared 4% of the time, to meet the leader's next trial. A fault that misjudges races all through those 10 s still gives 2.

**Tests.** `PassingFault.IsNotTakenForAnUnsafeStoreIfTwoCreatesWin` and `PassingFault.IsToldFromAStoreThatAlwaysMisjudgesAFewCreates`, on a simulated store.
