# One old disk lets a candidate pass over damage to the others

State: fixed before its release

Cost: none

**Found by** a [model-made review](../review-of-durable-deputies.md), on real processes.

**How it showed.** With `durability deputies`, every node was killed 1.5 s into a stall of the store. Two seats came back with a flipped bit in one block in twenty, and the third with a copy of its
`--log-dir` from before the stall. A node led 2 s later. 712 acknowledged rows were gone, no timestamp was refused, and reads of the past changed. With all three damaged, no node leads, as it should be.

**Cause.** H7 asks for one undamaged disk, and assumes that one is current. The old copy is undamaged, so `TailSearch::complete` holds. The longest tail then ends at a gap,
though both damaged disks hold sound groups beyond it. It takes a fault on every seat at once, one of them a rollback, which the manual forbids.

**Fix.** A search now weighs all the evidence that the disks and the store hold. [The options](../tail-recovery.md#old-disks) are in the journal.

- A damaged disk gives every sound entry, also beyond a gap. The search joins all the disks' entries, and is not complete while any lies beyond a gap.
- Each record, and each batch that a seat is given, says how far all the seats had synced. A disk that ends before that is old, and vouches for nothing. That also exposes three disks that were put back together.

**Tests.** Each fails without its rule.

| Where | What |
| --- | --- |
| `model/seats.pml` | `-DDAMAGE`, without `H7_NO_GAP` or `H7_STORE_SHOWS_OLD_DISKS` |
| The simulator | `SpoilEveryDisk` in `sim/run/check_takeover.cc`, and two scenarios of `Recovering` |
| Real processes | `test_no_node_leads_without_the_tail_if_every_disk_is_old_or_damaged` |
