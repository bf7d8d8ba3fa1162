# The lease runs out in the middle of a handover

State: fixed

Cost: none

**Found by** the simulator, at seed 30052861 of commit d52d0aa.

**How it showed.** Writes on all five nodes got `UNKNOWN` after the last fault had ended, and another node then took over by election.

**Cause.** The batch that handed over took 76 records, and none of them renewed the lease. Once that had run out, each record needed two listings and
a twin besides its create, and the other nodes were free to fence among them. A real node needs a batch of many MiB and a slow store for this.

**Fix.** The records before the last one state a lease like any other. The leader still relies on none from the moment that it seals the batch.
In `model/lease.pml` they are ordinary records that precede `hand_over`, so the model is unchanged.

**Test.** `LongHandover.KeepsTheLeaseUntilItsLastRecord`.
