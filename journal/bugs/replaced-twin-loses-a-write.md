# A store that replaces a record and then its twin loses a write

State: fixed

Cost: a commit is followed by a look at the gate

It is the limit of [the fix for a late twin](late-twin-blocks-the-log-for-good.md), whose developer found it. The store must let a create replace an object twice at one slot.
After the first failure, a record and a fence each have a writer that saw it in the slot, and both send a twin. The second failure lets the later twin replace the one that decided.
The simulator shows three orders.

| Replaced in the slot | The twin that lands last | Result |
| --- | --- | --- |
| The record | The fence's | The old leader's acknowledged write is gone, with no error. |
| The record | The record's | The successor's acknowledged writes are cut off, and reads say `CORRUPT`. |
| The fence | The fence's | The old leader's acknowledged write is gone, with no error. |

| Attempt | Result |
| --- | --- |
| [The leader reads its slot again after its twin](../patches/reread-after-twin.patch) | It cures only the first order, in which the write now gets `UNKNOWN`. So does a write that one failure did not harm. Each lapse takes one more round trip, which fails `SlowStore.IsServedWithTheShortestLease` at 950 ms and `UnevenStore.LetsANewLeaderServeFromItsFirstRecord`. |
| Both sides read the twin before and the slot after, and a fence whose epoch has a record outranks a twin | Tried in the model, which finds the third order. |
| [The twin gets a twin](../patches/twin-of-a-twin.patch) | It cures all three orders. The model holds with two candidates and two failures, and loses a write with three failures. With three candidates the search did not finish. Each election takes up to two more creates in a row, and one more copy of the unconfirmed records. Eleven scenarios fail. Two expect the old outcome of a replaced fence. In the others a slow, distant, narrow or full store is served worse, or gets no leader. |
| A first form of the same, only on MinIO | Of 1,500 seeds with `--failing-minio`, three gave errors that nothing excuses. Without it, none of 4,000 did. |

The twin's twin was not kept. It only asks one more failure of a drive that has failed twice, and sound stores would pay for that in availability.
Its patch is also unfinished: the reserve, L10's delete and the look for a rollback do not know the new name.

## Why a rule for readers is not enough

Let the slot hold a record and the twin a fence, whose epoch has no record yet. Two histories end so.

- The third order above. The record was acknowledged, so a candidate must go on from it.
- The fence got its twin fairly, and then the record replaced it in the slot. The fence's writer leads. Its first record is on its way.

A candidate cannot tell them apart. If it follows the fence, it loses the write in the first. If it follows the record, then in the second two epochs begin from one slot, after
one failure. Each can get its first record in, and if both leaders then die, nothing shows which of them acknowledged it. To settle that takes one more decision, and so one more name that the store may replace.

So each further name buys one failure. That does not show that no cure exists. Ballots under names that only one node writes, as in Disk Paxos, need no create-if-absent at all.
But they would replace the election and the way that every reader finds the log, and no earlier build could read the result. That has not been tried.

The variants of `model/fences.pml` are in [a patch](../patches/replaced-twins-model.patch). Run them as `model/check fences -DREPLACED_TWINS -DCANDIDATES=2 -DFAULTS=2 -DTHIRD_NAME`.

## The fix

[Sealed epochs](../sealed-epochs.md) give each record's name one writer, so there are no fences or twins to replace.

Tests: `tests/scenarios/durability/late_record_test.cc` has the three orders as `ThatWasAcknowledgedOutlivesItsLeader`, `ThatLandsAfterTheSealIsNeitherAcknowledgedNorReplayed` and
`ThatLandsBetweenTheSealAndTheStartIsLeftOut`, in a store that lets every create replace an object.
