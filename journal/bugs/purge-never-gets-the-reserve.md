# A nearly full store keeps its reserve from a purge

State: fixed

Cost: a spell of `FULL` lasts until the next flush, and after any job the next step, fit beside the reserve, and the leader writes that much more filler to find out

**Found by** a model-made test of stores under strain.

**How it shows.** With 2.2 GiB of rows, a whole reserve and 50 to 75 MiB free, a quarter of the rows are deleted. Nothing is freed in 170 s. Each purge fails, and brings a short spell of `FULL`.

**Cause.** `Reserve::BeginJob` releases room only while the store counts as full. It first waits for a measurement, which finds the room that the failed job gave back, and ends the spell. So the same step meets the same shortage.

**Fix.** Once a job has failed or run in a full store, the store has room again only when the jobs that are due would fit beside the reserve. Until then they borrow from it.

**Rejected, on paper.** Lending to a job while writes go on would let the writers take the reserve. Lending only to the one try after a failure would still bring a spell for each step.

**The same cause** explains a `FULL` that came just after the leader had said that there was room: a job that had waited for the measurement began at once, unaided, and took the little that was spare. A simulated burst showed two more such takers: the flush that every spell begins with, and a piece of filler that was larger than the spare room. So the flush must always fit, and pieces are smaller once a store has run short. That these were behind the failures in CI is inferred, since their logs were lost. [Two ways remain](full-again-just-after-room.md).

**Test.** `DeletedRows.ArePurgedWithTheReservesRoom` had 11 spells and 10 failed jobs, and now has one of each. `FullStore.RefusesABurstOnlyBriefly` holds each spell in a store of 64 MiB to 10 s.
