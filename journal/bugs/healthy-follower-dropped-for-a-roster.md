# A leader with tiny queues drops healthy followers

State: fixed

Cost: none

**Found by** the simulator, at seeds 20069244 and 30046205 of commit d52d0aa. A real node may queue 96 MiB for a follower, so it was not affected.

**How it showed.** Writes got `UNKNOWN` with no fault. In the first seed followers skipped part of the log. In the second a write was sent again
every 0.3 s, and never reached the leader.

**Cause.** The leader drops a follower whose link holds more than `backlog_bytes` and `queue_bytes` together, which were 54 and 29 bytes. A roster and
a few replies are more. Each drop changed the roster, and each new link was sent it, so the drops went on. In the first seed the leader also waited
only milliseconds before it collected the log, so the record that a dropped link had lost was gone, with its verdict.

**Fix.** A link may always hold 1 KiB. With 4 KiB, only 7 of 3,000 seeds still dropped a follower, and with 1 KiB, 21 do.

A follower that is dropped for more than that, by a leader that waits for milliseconds, can still lose a verdict, and the checker has no excuse for it.
Raising the simulator's least wait would hide that, but the short waits are what test reads against pruning. A real leader waits 10 s.

**Tests.** `SmallQueues.LetAFollowerJoinAndWrite` and `SmallQueues.LoseNoVerdictToTheCheckpointThatFollowsIt`.
