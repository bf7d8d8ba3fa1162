# Held batches overflowed each new link, and the lead kept moving

State: fixed before its release

Cost: none

**Found by** the simulator: seeds 54234827, and 837174143 with `--durable`, at 3543f30f. They showed as a leader that did not stay through a lasting partition.

**How it showed.** With `durability deputies` on a slow store, a follower's link broke, and every new one was closed as it opened. Most followers soon complained, and the leader handed over.

**Cause.** A new link is sent the backlog of records, and then the batches that the panel holds. The leader drops a link whose queue passes a limit, which allowed for the backlog but not for those batches.
The simulator draws limits of a few KiB. With the defaults it takes a stall that holds nearly 64 MiB.

**Fix.** The limit includes the held batches.

**Test.** `HeldBacklog.ThatIsLargerThanALinksQueueReachesANewLink`.
