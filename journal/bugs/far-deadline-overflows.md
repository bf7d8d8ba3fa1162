# A write with a very far deadline overflowed the leader's clock arithmetic

State: fixed

Cost: none

**Found by** the fuzz target `to_leader`, in [the fix that ends a lookup at its write's deadline](lookup-outlives-its-write.md).

**Cause.** The time left was turned from microseconds into nanoseconds with no bound, and a peer may name any deadline.

**Fix.** At most an hour counts. A lookup takes under 2 s anyway.

**Test.** The last seed of that target, in `FuzzTarget.TakesEachOfItsSeedsAllTheWay`. Without the fix it fails under UBSan.
