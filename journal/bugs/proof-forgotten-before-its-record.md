# A follower forgot a proof that waited for its record

State: fixed

Cost: none

**Found by** a sweep of fresh seeds of the simulator: 900010043.

**How it showed.** `LATEST` reads got `LAGGING` for 7 s on a follower that was current, with no fault.

**Cause.** One bounded queue held the replies that waited for a proof and those that had one and waited for their record. When it was
full, a reply with no proof pushed out the proved one that a read was waiting for. The link broke at each record, so no later proof came, and
the follower asked for none, since the read's proof had arrived. The seed's queue held 2 replies. The default is 256, which makes this far rarer.

**Fix.** Proved replies have a queue of their own, in which one gives way only to a newer one. A read counts as proved only if the proof
found its reply, or a later one.

**Test.** `SimulationFindings.ProofIsKeptUntilItsRecordIsApplied`
