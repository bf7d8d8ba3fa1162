# A node that had read a slot's loser said `CORRUPT` of a sound log

State: fixed

Cost: A node that finds a confirmed slot empty first reads its unconfirmed records again, at two gets each.

**Found by** a trial of the simulator in which any create could replace any record or fence. It has not been shown on real processes.

**How it showed.** A dead leader's last record landed late, and the store let it replace the fence that had won its slot. A node that had slept through
the failover read the record, and found the next slot of that epoch empty. The new leader's root said that the log was longer, so the node answered
`CORRUPT` until it had loaded that root's checkpoint. Nothing was lost, and it never applied the record.

**Cause.** A node asks for a slot's twin when it reads a fence, or reads a record again (L12). Only a node that was about to confirm its records read them again.

**Fix.** Before it calls a slot lost, a node reads its unconfirmed records again, as a candidate does, and goes back to the first whose twin is something else.

**Test.** `FenceUnderALateRecord.IsFoundByANodeThatHasReadTheRecord` gets `CORRUPT` without the fix.
