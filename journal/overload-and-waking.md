# Overload on a distant store, and what waking costs

[The far setting](where-the-time-goes.md#far-at-full-size) lost its leader under overload, vouches were late, and threads that serve peers took a third of the machine.

All runs here are of `varve bench harrowgate` with 16 nodes on one virtual machine of 32 cores, and `blob_server` with a median delay of 25 ms and a p99 of 100. No answer was wrong. All are void, since the generator was late, and none is held. Waits are in ms.

| Setting | Options |
| --- | --- |
| Shared | `--rows 5000000 --documents 5000 --cache-disk 256MiB --cache-memory 192MiB`, for 16 to 24 s. About half of all reads miss memory. |
| Copied | `--rows 2000000 --documents 5000 --cache-disk 1GiB`, for 14 s. Every node has every table. |

## The flood of connections

[The bug's file](bugs/hedges-flood-store-with-connections.md) has the cause and the fix. On four cores with six nodes, an overload quadrupled the gets, but the store's queue never overflowed, even at 256 places.
Nor did it at the peak on a machine whose host took nothing. It took a mock that answers only on old connections to show the loop, and 1.2 times the peak to show it on 32 cores.

| Shared, at 1.2 times the peak, in turn | 3d1d9db4 | With all changes below |
| --- | --- | --- |
| Cores that the host took | 2.8, 4.5 | 1.5, 1.2 |
| Gets a second, on all nodes | 16,300, 26,700 | 1,590, 1,570 |
| Copies of slow requests a second | 2,170, 2,490 | 72, 68 |
| Connections opened | 41,300, 54,300 | 970, 1,070 |
| Overflows of the store's queue | 21,000, 82,900 | 0, 0 |
| Changes of leader | 1, 1 | 0, 0 |
| Requests that failed | 1,177,000, 3,710,000 | 13,100, 48,700 |

The host took more from the old build's runs, which may be the flood's effect or part of its cause. The limit on races and the kept connections were parted only in their unit tests.
At the peak itself, with no flood, keeping connections cut those opened from 2,500 and 2,900 to 1,070, and changed no wait.

**Why deputies mattered** was not shown directly. The old build floods only past a certain load. With deputies, proofs come far more often and cost the leader twice as much, which probably took the last spare cores.

| Option | Verdict |
| --- | --- |
| Let a losing copy finish | Kept, but not enough. In the mock it still opened 5,722 connections, since each stalled get's copy won, and the window saw only quick answers. |
| A loser on a new connection takes a place in the window | Kept: 150 connections |
| Every loser takes a place | Not built. A store that stalls one get in a hundred for good would close the window. |
| One budget for hedges and races | Not built. A race is worth its cost whenever one peer is slow, even for all of that peer's reads, and a hedge only for a few. |
| Spare connections for the log | Not needed. It lost them only to its own copies. A claim still opens one, so that it is never sent twice. |
| Reusing libcurl's handles | Not built. With the races limited, the store's client takes 0.05 of a follower's core. |

Two tests that timed out beside a starved MinIO have another cause, to judge by reading. One has a single node, and so no races, and both open too few connections to fill a queue of 4,096.

## Short slices

A thread may ask Linux 6.12 for a short slice, with no privilege. It then takes a busy core when it wakes. [A model](seats.md#answering-ahead-of-clients) on a loaded machine had shown no gain, but real nodes on a quiet one do.
The proofs thread, the protocol thread and the two that send the log's requests to S3 ask for 0.2 ms. These are single runs at the peak.

| | Shared | With slices | Copied | With slices |
| --- | --- | --- | --- | --- |
| Late vouches a second | 30 | 7 | 241 | 0 |
| Cores for which the log's threads waited | 0.13 | 0.09 | 0.13 | 0.05 |
| A create of the log | 31.1 | 30.9 | 31.2 | 30.0 |
| Reads' p99 | 60 | 68 | 22 | 18 |

A slice gives no larger share, so on the full machine the proofs thread still waits half as long as it runs. Nor does it help while the host has the core: with 1.1 cores taken, 163 vouches a second were late.
To make the serving threads nicer was not tried. A thread cannot take that back without a privilege, and they would yield to every other program too.

## Batches for peers

A serving thread already pauses for up to 0.4 ms, to take many connections at once. The proofs and sharing threads now do so too, once 15 links are busy, and posts do not end their pauses. These are single runs at the peak.

| Cores | Shared | With pauses | Copied | With pauses |
| --- | --- | --- | --- | --- |
| The leader's proofs | 0.61 | 0.53 | 0.82 | 0.73 |
| A follower's sharing | 0.51 | 0.47 | 0.19 | 0.19 |
| The leader's protocol, which was paused too | 0.46 | 0.47 | 0.55 | 0.57 |
| Reads' p99, in ms | 60 | 61 | 22 | 16 |

The protocol thread gained nothing, and does not pause. Its followers gather their writes instead: each sent a packet at every turn of its serving thread, though the log takes a record only every 25 ms.
Packets are now a 32nd of a commit's time apart, and at most 4 ms. With eight nodes and 12,000 writes a second on four busy cores, the leader's protocol took 0.23 and 0.24 of a core against 0.27 and 0.28. The writes' p50 was 137 twice, against 139 and 135.

There, 45% of the vouches were for the deadlines of writes. Those could share the reads' vouches, which was not tried.

The pause that was kept differs from the one measured in one way: a post that is already waiting runs first.

## All together

One pair of runs, copied, at the peak, showed no gain for reads. The host took 2.2 cores from 3d1d9db4, and 1.1 from the build with every change. Their reads' p99 was 47 and 48, and 35 and 163 vouches a second were late.
The leader's proofs took 0.67 and 0.65 of a core, and its protocol 0.51 and 0.46. No change here has had three runs each on a quiet machine, so the gains in cores are more to be trusted than those in waits.

## What is left

| Of a follower's serving thread, copied, at the peak | Share |
| --- | --- |
| Sending, with the loopback's receiving and the waking of the client | 31% |
| Receiving, polling and the rest of the kernel | 21% |
| Opening reads and searching | 19% |
| Parsing, and beginning requests | 8% |
| Applying records, forwarding and proofs | 7% |

The sharing thread is as flat: 46% is the kernel, 20% TLS, and 7% copying. With 15 peers, even a pause of 1 ms would gather under one message a link. So only fewer fetches can cut it much, which is what owners of ranges and routing are for.
Large values and copies still share that thread with blocks, and records are still applied whole. A `LATEST` read must wait for the whole record in any case.

**Pipelined reads** of memory take 1.42 µs on one thread, or 700,000 a second, against a roofline of 0.63. That is with 100,000 rows of 600 bytes, and four connections 64 deep. No function takes over 7%.
Parsing short headers in place, and copying replies less, gave 701,000, 575,000 and 657,000 against 694,000, 648,000 and 559,000, on a host too noisy to show 5%. It was [taken up later](previews.md#pipelined-reads).

**Caches on the disk of a synced log** were not cured. Linux writes them back in bursts, once a tenth of memory is dirty. Writing each unit back at once would shorten the disk's queue,
but would hold sixteen caches on one disk to its 156 MB/s, and write units that are deleted within seconds. It was not built.
