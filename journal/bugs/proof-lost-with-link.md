# A follower whose link kept breaking never used its leader's proofs

State: fixed

Cost: none

A sweep of fresh seeds found it, just after [the round trip](frozen-clock-stale-reads.md) became the default. With tiny
queues the leader dropped the link at each push, so the follower took records from the store, one behind. It forgot its
answered probes with the link, just before it could have used them, and `LATEST` got `LAGGING` on a healthy node.

A later proof of one epoch covers every earlier reply, so they are now kept. The first guess was that the read's request
for a proof was lost with the link. That was so too, and the request is now made again, but it cured only one of the two
seeds.

Seeds 120001651 and 120009741, in `sim/failed-seeds.txt`, show it. A scenario with the same queues passed without the
fix, and was dropped.
