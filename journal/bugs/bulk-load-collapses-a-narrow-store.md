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
At 8 Mbit/s, reads are refused and the lead moves within seconds.

**What lost.** [A second `FlightWindow`, for the reserve](../patches/reserve-flight-window.patch), sized its uploads by time. In the simulator, at 8 Mbit/s, 597 of 600 writes then committed where 350 had,
with no read refused and no change of leader. On MinIO behind `tbf`, with a queue of 100 ms and on a very busy machine, it was no cure. So the reserve is not the only cause.

| One loader, 1,000 deep | Rows | Reads refused | Leads lost |
| --- | --- | --- | --- |
| 20 Mbit/s for 70 s, as it is | 15,541 | 122 | 4 |
| With a first form of the patch | 15,240 | 1 | 6 |
| 8 Mbit/s for 22 s, three runs, as it is | 1,754 to 2,262 | 0 to 3 | 1 to 2 |
| With a first form of the patch | 1,336 to 2,059 | 3 to 35 | 0 to 2 |
| With one late round trip enough to shrink a window of 512 KiB or less | 1,392 to 2,292 | 0 to 3 | 0 to 2 |

The patch also slows a load on a wide store that moves away, so that `IsNotSuspectedOfAStoreThatMovesAwayUnderLoad` fails. One window for the log and the reserve together,
and a floor for uploads that follows the link, are the fixes left to try. Both touch what keeps a full or distant store working.

**Two later tries lost too.** Three nodes each had a `tbf` to MinIO, on a busy machine, and one loader kept 100 to 800 rows under way. In 18 runs of 80 to 130 s, half of them
with neither change, the lead never moved and no read was refused. But up to 3% of the writes failed, in bursts that were probably checkpoints and merges.

| Writes that failed | 8 Mbit/s | 20 Mbit/s | 50 Mbit/s |
| --- | --- | --- | --- |
| As it is, 80 s | 0 of 9,100 | 485 of 21,000 | 201 of 54,600 |
| The reserve's pieces sized by time, less a measured distance, 80 s | 0 of 8,700 | 256 of 21,600 | 0 of 51,600 |
| The same for 130 s, and deeper at 8 and 50 | 462 of 14,550 | 456 of 37,800 | 2,256 of 96,800 |
| That, with a floor for uploads of 128 kB/s over 1.2 times the log's rate | 36 of 13,800 | 86 of 37,500 | 1,892 of 96,800 |

The smaller pieces cured none of the three simulated cases. The lower floor left 73 `UNKNOWN`s of 2,704, but a log that is late for other reasons would then starve checkpoints.

The simulated case at 20 Mbit/s has a cause of its own: the leader hands over, since its checkpoints "have made no progress for 20s". Only a finished upload counts as progress, and
three tables of 32 MiB go at once. A lower floor needs that mended first, by counting bytes as they leave.

**Tests.** `NarrowStore.CarriesWhatItCanAndKeepsTheLease`, and `IsNotSuspectedOfAStoreThatMovesAwayUnderLoad` for the window's own risk.
`OpenBugHoldsWritesForOnePieceOfTheReserve` is expected to fail. It shows the refused writes and reads. So are `OpenBugMovesTheLeadAt8Megabits` and `OpenBugMovesTheLeadAt20Megabits`.
The first of those also expected a refused read, which was luck: in two seeds of six the lead changed 1,100 times in 400 rounds, under a tenth of the writes committed, and no read failed.
The last needs checkpoints to crowd the link, which the real case does not, since the simulated link has no queue and loses no packets.

**One upload at a time was no cure either.** [A patch](../patches/one-upload-at-a-time.patch) counts an upload as progress for 3 s a MiB, and has each job send one table at a time. In the two simulated cases:

| The lead first moved after | 8 Mbit/s | 20 Mbit/s |
| --- | --- | --- |
| As it is | 22 s, by an election | 232 s, by a handover |
| With uploads counted as progress | 22 s | 426 s, by an election |
| With one upload at a time too | 221 s | Never, in 400 rounds |

So the uploads that run side by side do crowd out the log. The patch was not kept, since it takes that concurrency from wide links too, and a leader whose upload of 32 MiB hangs would hand over
after 116 s, where 20 s are promised. A number of uploads that follows the link is left to try.
