# A leader that is short of CPU

## The question for separate machines

[The last run on sixteen machines](where-the-time-goes.md#sixteen-machines-again-with-owners) failed 60% of writes, and one of 0bfd7546 on other hosts 5.5%.
Is that a regression, and which change stops the refusals? On one machine the leader borrows idle cores, and the job does not fit beside a quota of 4 cores for each node.
It takes the same 31 machines, and a second store so that both builds keep their data.

All runs below used one set of virtual machines: 16 nodes of 4 AMD EPYC cores, 14 drivers of 3, and a MinIO of 8 for each build. They had 40 million rows, 20,000 documents and the nodes' default settings.
The floor had a p50 of 6.1 ms and a p99 of 80. The hosts withheld 8 or 9% of a follower's time on average, and up to 37% from one. Traffic ran through tunnels, which took 1.3 cores of the leader at nice -10.
So Varve had about 1.5 cores of each machine. No answer was wrong, of 152 million in the three runs at the peak.

## It is no regression

Which machine leads decides it. Both builds had the same two leaders, whose hosts withheld 4 to 11%. Each figure is a slice of 15 s, from one run of each build.

| Writes that failed | The slower leader | The quicker leader |
| --- | --- | --- |
| 0bfd7546, with 8.2 GB of tables on each disk | 46, 47, 51% | 5, 13% |
| dd5d5e05, with [the patch for copies](bugs/ranges-begin-behind-a-stale-queue.md) | 55, 55% | None, in one slice |

The older build's 5.5% had been measured with `--threads 2` and five times the memory cache.

**The cause is the scheduler's even shares.** About nine threads of the leader are always ready, and each gets a sixth of a core. Four of them serve its own clients. The protocol thread needs 0.3, so it commits half of the writes, and every node sheds the rest.
Short slices change when a thread runs, and not how much.

## The options

One run changed the priorities of the running threads every 20 s, so that each option met the same hosts. These are its slices under the slower leader. A thread's figure is the cores that it ran for.

| | Needs | Writes failed a second, of 25,000 | The leader's own reads failed, of 22,000 | Protocol | Serving |
| --- | --- | --- | --- | --- | --- |
| No change | | 12,900, 12,700 | 6,900, 7,100 | 0.16, 0.15 | 0.55, 0.52 |
| **The protocol, proofs and the log's requests at nice -10, on every node** | `RLIMIT_NICE` 30 | 830, 39 | 8,600, 9,700 | 0.30, 0.29 | 0.41, 0.42 |
| The leader's serving and sharing at nice 10 | `RLIMIT_NICE` 20, to go back | 1,800 | 12,100 | 0.26 | 0.35 |
| All other threads 5 nicer, on every node | Nothing | 3,000 | 10,400 | 0.23 | 0.42 |

The second was kept. It is the best, is one call, and does not depend on a node's role. The last needs no right, but makes a node's clients yield to every other program on its machine.
In the second slice of the third option, the other nodes took the leader for failed and replaced it. Why was not traced. One of the 14 drivers [crashed](bugs/crash-in-detach.md) in that second, so this run's counts are of 13, and about 7% too low.

**What it costs.** The leader's own readers pay. Under the quicker leader nothing failed with or without it, but a `LATEST` read there took 374 ms on average, against 33, in one slice each.
A process without the right runs as before. The package's service has it, and the Kubernetes file does not.

## With the change built in

A run of 180 s under the slower leader **failed 0.13% of writes, and no read on any follower.** The leader failed a third of its own reads, which is 2.1% of all, and the rest of those waited about 5 s.
Its machine cannot carry both the log and a sixteenth of the reads, none of them routed. Varve's own clients leave it alone, and the benchmark does not.

That run also tried two ways to spare the leader the looks that stand in for late deputies. On this network over half of all vouches count as late. [A patch](patches/fewer-stand-in-looks.patch) switches between them every 20 s, so half of the run had one or the other.

| | The log's requests, in cores | The leader's own reads failed a second | A follower's mean `LATEST`, ms |
| --- | --- | --- | --- |
| As it is: late after 5 ms, eight looks at once | 0.19, 0.19, 0.18, 0.18 | 2,800, 9,800, 9,100, 9,200 | 29, 27, 26, 26 |
| Late after 25 ms | 0.10, 0.09 | 9,700, 5,400 | 28, 27 |
| One look at once | 0.12, 0.10 | 6,600, 6,900 | 29, 26 |

The first 2,800 is from before the queues had filled. Either saves 0.08 of a core, where 0.25 are missing. Neither was kept, since both delay reads beside a deputy that has really stalled, which was not timed.

**What to try next:** a threshold for lateness that follows the store's own time, a leader that hands over when its threads have long waited for cores, and `--threads 2`, which was not run.

## Faults at half the peak

The same machines and the build with the priority, in three zones of five or six nodes, on a store that had just been loaded. Each fault was tried once. A power cut dropped the node's packets for 7 s, and its unsynced writes.
**No answer of 51 million was wrong,** and the final scan found every acknowledged write. The table counts only the nodes that were not struck.

| Fault | Longest wait, s | Failed reads | Failed writes |
| --- | --- | --- | --- |
| None, for 12 s | 0.4 | 0 | 0 |
| A follower's power | 4.5 | 52,000 | 141 |
| A deputy paused for 3 s | 0.6 | 0 | 0 |
| A node killed, and started with an empty disk | 5.1 | 41,000 | 3,200 |
| The store stopped for 5 s | 5.7 | 162,000 | 54,000 |
| The leader's power. The next led within 1 s. | 3.3 | 37,000 | 127 |
| A zone of five followers cut off for 10 s | 0.7 | 0 | 0 |
| All restarted in turn, each as soon as the last took clients | 7.9 | 214,000 | 6,200 |

**Losing one node costs more than losing its whole zone.** That is [an open bug](bugs/lost-owner-swamps-a-small-store.md). The restarts did not wait for `/readyz`, as the manual says to.

## The peak hour under faults

What does the final code do at the peak, in three zones, with faults in the second half? And do the faults keep their promises at a rate that this store can take? That needs the same machines again.

All runs are of 0deec819, as root, on a second set of such machines. Their floor had a p50 of 6.8 ms and a p99 of 99 before, and 20 and 614 after. So they were noisy and grew worse, and every run is void.
**No answer of 110 million was wrong,** and each final scan found every acknowledged write. **The promises about failed requests and waits were not kept,** even at a quarter of the peak.

Each run was timed for six minutes. At the peak the faults began after 173 s, and the store's disk fell to 1.9 GB free. Cells count only the nodes that were not struck, until the next fault.

| Fault | A quarter: longest wait in s, failed reads, failed writes | The peak: the same, with failures in thousands |
| --- | --- | --- |
| None | 0.7, 0, 0 | 31, 773, 663 |
| A follower's power | 2.8, 527, 0 | 14, 903, 433 |
| A deputy paused for 3 s | 0.4, 0, 0 | 21, 285, 104 |
| An empty disk | 3.7, 5,723, 0 | 15, 487, 227 |
| The store stopped for 5 s | 4.6, 2,015, 17,755 | 14, 942, 362 |
| The leader's power | 1.1, 0, 0 | 11, 486, 147 |
| A zone of five cut off for 10 s | 0.4, 0, 14 | 16, 925, 63 |
| Restarts in turn, with up to 10 s for `/readyz` | 3.5, 9,731, 0 | 13, 3,028, 1,257 |

The peak overloaded these machines before any fault, so its column says little of each. Only six of its restarts fell within the run. At a quarter, four of the sixteen restarts failed reads elsewhere.
The 14 writes failed on one node in one second, and were not traced. The zone held no leader at a quarter, and no rate was found at which every fault passes.

## The peak with no faults, in every run with the priority

The last run on the second set collapsed. Was that its hosts, or the code? A third set repeated it, with a floor of 10 and 139 before, and 8.7 and 59 after.

| Machines, build | Zones | Timed | Withheld from the store, and from the worst node | Writes failed | Reads failed |
| --- | --- | --- | --- | --- | --- |
| First, just before 19223201 | None | 180 s | 6%, 24% | 0.13% | 2.1% |
| Second, 0deec819 | Three | 170 s | 5%, 61% | 15% | 1.3% |
| Second, later, on the store that those faults left | None | 118 s | 44%, 59% | 95% | 36% |
| Third, 0deec819 | None | 120 s | 28%, 25% | 23% | 1.9% |

No answer was wrong. The third row went on for a minute without the priority, and failed 93% of writes. In the last row, `LATEST` had a p50 of 67 ms, which is 6 to 8 times the floor's.

**The priority cures one cause, and the peak is still not carried.** In the three worse runs the store's machine was nearly full. In the last two, its threads waited for a core longer than they ran, and a create of the log took 470 and 130 ms, against 22 in the first.
That points to the hosts, but the first row's build and 0deec819 never ran on the same machines.

**Overload seems to feed itself.** A node whose host starves it is late for its peers, who then ask the store too. In the collapse only 23% of reads were routed, against 83%, so nodes fetched far more from each other.
By reading, a client stops routing to an owner that takes 2 s to answer, and the benchmark also to one that has shed a read. Neither was tested by itself.

**Next:** a store that is not one small machine, and then another zone's owner before the store.
