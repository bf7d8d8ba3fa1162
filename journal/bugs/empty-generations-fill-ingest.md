# Empty generations filled ingest, so no commit was admitted

State: fixed

Cost: none

Found by the simulator, in one seed with a limit on ingest of 4 KB. A real node's is 640 MiB, which eight empty generations cannot reach.

A stable leader refused every write for a minute after the faults had ended. An empty generation takes some memory, and the log was so narrow that cuts made them
as fast as pickups freed them. So ingest was always over its limit, and always had a checkpoint to wait for.

Ingest now counts as full only if it holds a row. The seed was not run again with the fix, since the code had moved on.

**Test.** `FullIngest.OfEmptyGenerationsHoldsUpNoCommit`.
