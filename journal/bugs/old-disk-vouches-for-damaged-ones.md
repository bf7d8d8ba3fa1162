# One old disk lets a candidate pass over damage to the others

State: open

Cost: none yet

**Found by** a [model-made review](../review-of-durable-deputies.md), on real processes.

**How it showed.** With `durability deputies`, every node was killed 1.5 s into a stall of the store. Two seats came back with a flipped bit in one block in twenty, and the third with a copy of its
`--log-dir` from before the stall. A node led 2 s later. 712 acknowledged rows were gone, no timestamp was refused, and reads of the past changed. With all three damaged, no node leads, as it should be.

**Cause.** H7 asks for one undamaged disk, and assumes that one is current. The old copy is undamaged, so `TailSearch::complete` holds. The longest tail then ends at a gap,
though both damaged disks hold sound groups beyond it. It takes a fault on every seat at once, one of them a rollback, which the manual forbids.

**A fix, not made.** A damaged seat could report the last place that it holds, and the search be incomplete if the longest tail ends before that. The price is a needless call for an operator when a damaged disk alone
had synced one more batch, never acknowledged. Refusing only if *every* damaged disk reaches further would narrow that. Damage to the last groups of a disk would still look like a torn write.
