# What makes a second slow

## The problem

The main job allows the reads' p99 to be 5 ms in its worst second, and that was 30 ms. [Earlier work](holding-the-peak.md) had only suspects: pickups, the disk's
interrupts, and the host. Nothing in a node said where its threads' time went.

## Counting slow turns

Every client of a thread waits for its slowest turn, so a node now counts each turn over 2 ms by its largest cause (`src/net/slow_turns.h`).

| Option | Verdict |
| --- | --- |
| Read the kernel's counts at each turn's start and end | On paper: six system calls a turn, and a leader's protocol thread takes tens of thousands of turns a second |
| Start reading once a slow turn has been seen | On paper: it never explains the rare ones, which are the ones that matter |
| Time only the turn | On paper: a thread that is woken late has a quick turn |
| **One reading at a turn's end, if the last is 1 ms old** | Built. Any delay of 2 ms forces a reading, and the time in the run queue shows a late start. It costs at most 3,000 system calls a second. |

A turn that is long because reads have piled up behind something else also counts as `work`. So that cause is often a symptom.
`bench/seconds.py` lists a report's worst seconds with these counts.

## What they showed

All runs had 16 nodes with default settings, on an idle virtual machine of 32 cores, with a directory whose data fitted in the page cache. Each table is from another machine.
Waits are in ms, and no answer was wrong. These are single runs on 40 million rows, and the host took at most 0.08 of a core on average.

| | Length | Reads: p50 | p99 | Worst second | Seconds over 5 ms | A follower's µs a request |
| --- | --- | --- | --- | --- | --- | --- |
| Before any speed work (1d01ef15) | 150 s | 3.2 | 11.3 | 37 | 149 | 33.6 |

Slow turns were nine tenths `work`. They took about 100 ms a second on all nodes together in calm seconds, and 800 to 2,300 in the four or five seconds of each flush or step of compaction. The second
of the pickup itself added only about 130 ms of waiting for a core. So the bursts matter more than the pickups.

| With proofs on their own link (429fd419) | Length | Reads: p50 | p99 | Worst second | Seconds over 5 ms | A follower's µs a request |
| --- | --- | --- | --- | --- | --- | --- |
| The main job, just after its load | 70 s | 2.0 | 6.0 | 42 | 31 | 36.4 |
| Two serving threads for each node | 35 s | 3.0 | 19.2 | 33 | 35 | 42.9 |
| No scans | 35 s | 2.0 | 3.6 | 5.2 | 1 | 34.7 |

More threads than cores is far worse. The run without scans was nearly held, but it was also the third on that machine, and further from the load. So scans were a suspect, not a finding.

## Scans on a thread of their own

A scan took a slice of every turn of its serving thread, and a fresh read waits for two or three turns. Each serving thread now has a companion that reads the later pages of long scans.

| Option | Verdict |
| --- | --- |
| Smaller slices | [Tried before](holding-the-peak.md): the scan lost its pace |
| Move the connection to another thread | On paper: it would move the sending too, but a session belongs to its thread's gateway |
| Lend the other thread only the loop over rows | On paper: a cancelled read would have to wait for it |
| **A job that owns its snapshot, its query and its room** | Built: `src/session/page_job.h`. First pages and short ones stay, since two wake-ups would cost more than they do. |

One binary with a switch, on 20 million rows with 512 MiB caches, for 33 s, in turn:

| | On the serving thread | On its own |
| --- | --- | --- |
| Reads: p99 | 7.6, 10.8, 8.1 | 7.1, 7.1, 6.5 |
| The two slowest nodes' p99 | 11.4 and 10.8; 15.5 and 15.0; 11.3 and 10.9 | 9.9 and 9.5; 11.1 and 8.7; 8.3 and 7.2 |
| The worst second | 11.0, 17.2, 11.3 | 10.8, 11.9, 13.4 |
| Cores that the host took | 0.10, 0.71, 0.10 | 0.29, 0.23, 0.06 |

It helps the nodes that scan, and does nothing that shows for the worst second. In these runs every follower had a p99 of 5 to 9 ms, and reads of the past were nearly as slow as fresh ones.
A follower took 39 µs a request, which is 0.9 of a core. **So the bottleneck has moved to the serving threads' CPU time.** Quicker proofs and commits bought their round trips with more packets and more turns.

## A poster that waited for its workers

Stacks at each context switch showed serving and protocol threads asleep inside `pthread_cond_signal`, as they posted a get or a create to the store's threads. In glibc 2.36 a signaller can wait until
the threads that it woke earlier have run. The workers now have a semaphore. On four nodes of a machine with twice as many busy threads as cores, time in `blocked` turns fell from 43 ms a second to 4, in one run each.
It was not timed on an idle machine. What remains of those sleeps is the page pool's lock.

## Wrong guesses

- That the host was the main cause. In the first run it took under 0.1 of a core in every second, and 149 seconds of 150 still missed.
- That a profile on a crowded machine would show where a follower's time goes. There it took 14 µs a request, since it served large batches. The rest is what small turns cost: wake-ups, and cold caches.
