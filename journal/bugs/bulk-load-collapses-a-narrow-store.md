# One pipelined loader made the lead bounce on a narrow link to the store

State: partly fixed

Cost: An epoch's batches start at 128 KiB, and reach 1 MiB after three round trips of heavy writes. Two round trips running that are 250 ms late shrink them again.

**Found by** the third independent review of the core.

**How it showed.** Three nodes had 20 to 50 Mbit/s each to MinIO. One connection sent 1,000 or 2,000 rows of 3 KB and waited for them.
Within seconds the lead bounced, most writes failed, and reads got `LAGGING`.

**Cause.** The leader kept four records of 1 MiB in flight whatever the link carried. They took 1.7 s, so the lease lapsed, each was written again
as a twin, and the leader took its own queue for a slow store. The write window leaves out the time in the store, so it slowed nobody.

**Fix.** `FlightWindow` limits the bytes in flight to what queues for about 250 ms. The other commits wait to be judged, where the write window sees them.
It counts bytes as the sequencer does, since a full batch of small rows makes a record too small to measure a link by. It must start small, since one
first burst of 4 MiB is enough for a lapse.

| Link, depth, time | Before, by the review | After, on a busy machine |
| --- | --- | --- |
| 20 Mbit/s, 1,000, 25 s | 86 rows, 134 of 144 reads refused, 3 epochs | 8,287 rows, no read refused, 1 epoch |
| 20 Mbit/s, 2,000, 25 s | 3,685 rows, 62 of 97 reads refused, 3 epochs | 8,760 rows, no read refused, 1 epoch |
| 50 Mbit/s, 2,000 | 13 reads refused and 7 epochs in 60 s | No read refused and 1 epoch in 80 s |
| 20 Mbit/s, 2,000 | 1,516 rows, most reads refused and 6 epochs in 60 s | 13,391 rows, 80 of 315 reads refused and 5 epochs in 80 s |

The first guess was that the log has the link to itself. But until the first checkpoints the reserve grows by as much as is written, so the log gets half.
A pipeline that this half cannot carry in 2.9 s is refused in part, as any overload is.

**Still open.** The reserve goes up in pieces of an eighth of its size, up to 8 MiB, and commits wait for a whole piece. At 20 Mbit/s, after about 25 MB,
that outlasts some writes. The lead then bounces too, even at a depth of 100, and did so before this fix. The likely reason is that those uploads crowd out the log: up to four go
at once, unpaced. Pacing them as checkpoints are would not help, since uploads are always allowed 4 MiB/s (`least_upload_bytes_per_second`), which is more than such a link has.
Neither was changed. Pieces that are sized by time, and a floor that follows the link, are the fixes to try. Both touch what keeps a full or distant store working.

**Tests.** `NarrowStore.CarriesWhatItCanAndKeepsTheLease`, and `IsNotSuspectedOfAStoreThatMovesAwayUnderLoad` for the window's own risk.
`OpenBugHoldsWritesForOnePieceOfTheReserve` is expected to fail. It shows the refused writes and reads. No test shows the later bounce, since the simulated link loses no packets.
