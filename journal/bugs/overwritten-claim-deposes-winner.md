# A candidate whose claim was replaced deposed the rival that had won

State: fixed

Cost: if neither has won, the next claim waits 18 requests longer on MinIO

**Found by** the simulator with `--failing-minio`: seeds 8001714 at 5307493a, and 1516 at e6fe9c4c, each as `LAGGING` with no excuse.

**Cause.** Such a candidate claims the next number after twice its own campaign's time, or 1 s, since neither may have won. [Latches](../latches.md) gave the rival a round to win
after that point, and the wait was not lengthened. So the rival was deposed just as it began, and its lease had to be waited out too.

**Fix.** The wait allows for two rounds. One was too few, since the loser's own entry can cost the rival the first.

**Test.** `OverwrittenClaim.LeavesTheRivalTimeToWinItsRound`.
