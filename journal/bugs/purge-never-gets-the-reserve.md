# A nearly full store keeps its reserve from a purge

State: open

Cost: none yet

**Found by** a model-made test of stores under strain.

**How it shows.** With 2.2 GiB of rows, a whole reserve and 50 to 75 MiB free, a quarter of the rows are deleted. Nothing is freed in 170 s. Each purge fails, and brings a short spell of `FULL`.

**Cause.** `Reserve::BeginJob` releases room only while the store counts as full. It first waits for a measurement, which finds the room that the failed job gave back, and ends the spell. So the same step meets the same shortage.

No fix has been tried.

**Test.** `DeletedRows.OpenBugFailToBePurgedBesideAWholeReserve`. It shows the repeated failures. In a store so small the purge mostly gets through within a minute.
