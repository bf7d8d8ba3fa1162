# A node that starts while a link inside MinIO is cut stays down

State: open

Cost: none yet

**Found by** a model-made test of the core.

**How it shows.** A pool of three servers has just restarted, and the link between two is cut while a node starts. The node exits with 2, saying that racing creates both succeeded. It was seen twice.

**Cause.** From reading: MinIO can let two creates win while its view of the drives changes. `TryOutStore` condemns a store for one such race, even if it has passed before.

No fix has been tried.

**Test.** `PassingFault.OpenBugIsTakenForAnUnsafeStoreIfTwoCreatesWin` shows the trial's verdict, on a simulated store.
