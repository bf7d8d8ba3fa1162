# Faults in the first pipeline of reads

The rebuilt read path passed its tests and gave no wrong answer under random pipelines with kills and pauses. These faults
were found by reading it beside the release's, and by asking what each read holds while it waits. One came from a seed.

| Fault | Before | Cure | After |
| --- | --- | --- | --- |
| Each read by age counted from its own turn, and so waited for its own heartbeat | 15 s for 60 reads; the release took 1.0 | An age may count from any moment between the read's arrival and its turn | 0.25 s |
| A write overtook reads that were about to start again for lack of memory | `LAGGING` from the third of 16 large values, for a client slower than the retention | It waits for them to start again | All are answered |
| Row buffers were charged to nobody: in reads that were dropped, that asked for part of a value, or that came from the pool and then waited | 130 to 260 MiB more, with 64 MiB of client buffers | They are freed, charged and counted | Under 96 MiB |
| A read between writes had its 3.5 s after its place was known (seed 87005876) | Up to 7 s from its turn | The wait for the place counts | Within 4 s |
| A read that caught up late and then met a missing object blamed its lag | `LAGGING` on a current node | It names the object | `UNAVAILABLE` |

We first put all the excess memory down to dropped reads. Freeing those took a crowd of 400 from 186 MiB only to 169. Counting
the pool's buffers took it to 80.

A write still overtakes reads that are waiting for the store. If they then prove too large to run at once, and the client takes
longer than the retention, they get `LAGGING`: 54 of 60 cold values of 1 MiB, with a retention of 1 s and a client that waited 5.
The release answered them all. Holding the write until those reads end would cure that, at the cost of a fetch before the write.

Two seeds showed gaps in the checker. In 87040367 a follower found at a fence, and not at a missing record, that it had been left
behind. In 87044508 a new leader's lookup waited for its own held pickup.
