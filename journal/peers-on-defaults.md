# Beside the peers, on default settings

The [earlier comparison](comparison-before-0.2.0.md) predates 0.2.0. It gave Varve trusted clocks, a larger cache and only a directory, where a write is synced once and the peers' three times.

`bench/compare` builds Varve and a load generator, installs Valkey, Kvrocks, PostgreSQL, MongoDB and etcd from Debian and conda-forge, and runs them in turn on one machine.
It needs `micromamba` and at least 16 cores. It now runs Varve three ways:

| Name | Store | Settings | A write is answered once |
| --- | --- | --- | --- |
| `varve` | A directory | The defaults | One copy is synced |
| `varve-deputies` | `blob_server --delay-ms 25 --tail 4` | `durability deputies`, and a `--log-dir` for each node | **All three nodes have synced it. This is the one to compare with the peers' writes.** |
| `varve-far` | The same | The defaults | The store has it. No peer offers that. |

The far store runs on the generator's cores, and has no delay until the load has ended. Varve takes it for a server other than Amazon's, so a commit there is three requests in a row and not two.

## Figures

`bench/compare --seconds 2`, at commit b32ed074, on an otherwise idle virtual machine of 32 AMD EPYC cores, with 1 million rows. Each system ran by itself with `--systems` and `--merge`, in three rounds, so each turn had its own seed.
No answer was wrong, and none was an error. The disk is ext4 with no journal, which makes every system's syncs cheap.

**Twice the best peer is met only in durable writes, by 1 to 2% in the median, and not in the worst run. It is missed in the other nine workloads, and in all ten on a far store with default settings.**

The runs last 2 s, and the host withheld 9, 115 and 72 seconds of CPU in the three rounds. Varve's worst run is up to 32% below its median, so a gap of a tenth shows nothing.

| A second: median (worst) of 3 | varve | varve-deputies | varve-far | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 309k (223k) | 258k (230k) | 116k (102k) | 270k (228k) | 245k (240k) | 115k (104k) | 35.9k (25.4k) | 49.3k (30.5k) |  |
| The same, LATEST | 322k (220k) | 275k (249k) | 115k (113k) |  |  |  |  |  |  |
| Point reads, RECENT | 345k (306k) | 338k (335k) | 331k (320k) | 350k (334k) | 265k (257k) | 121k (117k) | 44.4k (32.1k) | 59.5k (43.2k) | 640k (489k) |
| Point reads at a timestamp | 536k (491k) | 542k (530k) | 537k (518k) |  |  |  | 43.4k (31.1k) | 58.1k (46.9k) |  |
| Point reads, LATEST | 377k (347k) | 337k (304k) | 342k (322k) |  |  |  |  |  |  |
| Pipelined reads | 2.13M (1.65M) | 1.66M (1.39M) | 1.64M (1.58M) | 1.71M (1.64M) | 924k (919k) | 452k (446k) | 333k (255k) | 409k (312k) | 6.55M (4.57M) |
| One scan | 1.39M (1.25M) | 1.39M (1.16M) | 1.37M (1.35M) | 429k (411k) | 272k (251k) | 758k (738k) | 463k (313k) | 315k (245k) |  |
| One scan, keys only | 3.83M (2.96M) | 3.91M (3.86M) | 3.79M (3.46M) | 2.32M (2.12M) | 961k (959k) | 1.95M (1.85M) | 1.36M (826k) | 661k (513k) |  |
| Durable writes | 76.7k (65.9k) | 75.5k (73k) | 2.04k (2.03k) | 37.5k (34.2k) | 20.9k (18k) | 15.5k (14.2k) | 8.05k (6.7k) | 22.5k (16.9k) |  |
| Pipelined writes | 220k (196k) | 200k (192k) | 95.5k (88.2k) | 188k (176k) | 121k (89.8k) | 68.7k (67.5k) | 19.7k (19.6k) | 34.3k (30.3k) |  |

Where a peer has no read like Varve's, its reads of any staleness are the rival.

| Times the best peer: median (worst) | That peer | varve | varve-deputies | varve-far |
| --- | --- | --- | --- | --- |
| Reads with 7% writes | valkey | 1.15 (0.82) | 0.95 (0.85) | 0.43 (0.38) |
| The same, LATEST | valkey | 1.19 (0.81) | 1.02 (0.92) | 0.43 (0.42) |
| Point reads, RECENT | valkey | 0.99 (0.88) | 0.97 (0.96) | 0.95 (0.92) |
| Point reads at a timestamp | valkey | 1.53 (1.40) | 1.55 (1.52) | 1.54 (1.48) |
| Point reads, LATEST | valkey | 1.08 (0.99) | 0.96 (0.87) | 0.98 (0.92) |
| Pipelined reads | valkey | 1.25 (0.97) | 0.98 (0.82) | 0.96 (0.93) |
| One scan | postgresql | 1.83 (1.64) | 1.83 (1.53) | 1.80 (1.79) |
| One scan, keys only | valkey | 1.65 (1.27) | 1.68 (1.66) | 1.63 (1.49) |
| Durable writes | valkey | 2.04 (1.76) | 2.01 (1.95) | 0.05 (0.05) |
| Pipelined writes | valkey | 1.17 (1.05) | 1.07 (1.02) | 0.51 (0.47) |

| Share of an older target: median (worst) | Target | varve | varve-deputies | varve-far |
| --- | --- | --- | --- | --- |
| Point reads, RECENT | 80% of the ceiling | 67% (60%) | 66% (65%) | 65% (63%) |
| Point reads at a timestamp | 80% of the ceiling | 105% (96%) | 106% (104%) | 105% (101%) |
| Point reads, LATEST | 80% of RECENT | 136% (126%) | 125% (113%) | 129% (122%) |
| Pipelined writes | 250,000 a second | 88% (78%) | 80% (77%) | 38% (35%) |
| One scan | the pace of 10 million rows in 6 s | 83% (75%) | 83% (70%) | 82% (81%) |
| One scan, keys only | the pace of 10 million rows in 2 s | 77% (59%) | 78% (77%) | 76% (69%) |

| Thousands a second, by round | varve | varve-deputies | varve-far | valkey |
| --- | --- | --- | --- | --- |
| Reads with 7% writes | 342, 309, 223 | 285, 258, 230 | 122, 116, 102 | 270, 275, 228 |
| The same, LATEST | 337, 322, 220 | 277, 275, 249 | 122, 113, 115 |  |
| Point reads, RECENT | 345, 402, 306 | 357, 335, 338 | 320, 343, 331 | 358, 350, 334 |
| Point reads at a timestamp | 536, 575, 491 | 617, 542, 530 | 518, 537, 538 |  |
| Point reads, LATEST | 377, 399, 347 | 364, 304, 337 | 322, 358, 342 |  |
| Pipelined reads | 2133, 2350, 1649 | 1917, 1390, 1664 | 1584, 1806, 1636 | 1722, 1705, 1637 |
| One scan | 1387, 1575, 1246 | 1687, 1389, 1160 | 1408, 1368, 1353 | 429, 557, 411 |
| One scan, keys only | 3827, 4379, 2957 | 3912, 3862, 4143 | 4499, 3792, 3457 | 2323, 2993, 2119 |
| Durable writes | 77, 83, 66 | 81, 73, 76 | 2.1, 2.0, 2.0 | 37, 43, 34 |
| Pipelined writes | 220, 243, 196 | 208, 200, 192 | 95, 97, 88 | 188, 207, 176 |

| Connections, busiest generator thread | varve | varve-deputies | varve-far | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 1024, 43% | 1024, 36% | 1024, 14% | 1024, 32% | 1024, 34% | 32, 28% | 1024, 12% | 256, 18% |  |
| The same, LATEST | 1024, 45% | 1024, 38% | 1024, 13% |  |  |  |  |  |  |
| Point reads, RECENT | 1024, 46% | 1024, 44% | 1024, 41% | 512, 41% | 1024, 38% | 32, 26% | 128, 11% | 128, 15% | 512, 67% |
| Point reads at a timestamp | 1024, 59% | 1024, 60% | 1024, 62% |  |  |  | 32, 15% | 1024, 14% |  |
| Point reads, LATEST | 1024, 46% | 1024, 40% | 1024, 42% |  |  |  |  |  |  |
| Pipelined reads | 256, 33% | 256, 25% | 256, 27% | 32, 25% | 1024, 14% | 16, 13% | 64, 9% | 32, 12% | 128, 67% |
| One scan | 1, 45% | 1, 49% | 1, 49% | 1, 29% | 1, 16% | 1, 46% | 1, 17% | 1, 57% |  |
| One scan, keys only | 1, 58% | 1, 53% | 1, 62% | 1, 30% | 1, 12% | 1, 17% | 1, 22% | 1, 8% |  |
| Durable writes | 256, 11% | 256, 11% | 256, 0% | 256, 8% | 256, 6% | 256, 4% | 256, 4% | 256, 11% |  |
| Pipelined writes | 256, 5% | 128, 4% | 1024, 2% | 512, 4% | 512, 3% | 16, 2% | 128, 1% | 128, 4% |  |

## Why it is missed

**Fresh reads wait for the leader.** By default no clock is trusted, so even `RECENT` waits for a round trip, which no peer's follower makes. It then runs at the rate of `LATEST`, and a third below reads at a timestamp.
Before each round, the directory was also run as in the old comparison, with `VARVE_TRUST_CLOCK=true VARVE_CACHE_MEMORY=4GiB`, at 1,024 connections. The two settings were not parted.

| Thousands a second | The defaults | Trusted clocks and 4 GiB | The same at ebd2d63: median |
| --- | --- | --- | --- |
| Reads with 7% writes | 342, 309, 223 | 395, 464, 303 | 446 |
| The same, `LATEST` | 337, 322, 220 | 281, 325, 207 | 367 |
| `RECENT` | 345, 402, 306 | 526, 572, 476 | 551 |
| At a timestamp | 536, 575, 491 | 493, 530, 479 | 506 |
| `LATEST` | 377, 399, 347 | 349, 381, 350 | 502 |
| Pipelined reads | 2133, 2350, 1649 | 2270, 2607, 1957 | 3640 |

**Unpipelined reads cannot reach twice Valkey here.** That would be 700,000 a second, and the server that only replies gave 640,000.

**Several workloads are slower than at ebd2d63, and the settings do not explain it.** With the old settings, `LATEST` fell by 30% and pipelined reads by 38%, though the old figure was at 256 connections.
On the defaults, the scan fell by 21%, the scan of keys by 32%, durable writes by 16% and pipelined writes by 28%. Valkey's rates moved by under a tenth, but for its scan of keys, which fell by 16%.
The two commits were not run in turn, and the cause was not traced.

`perf` on a very busy machine showed no single defect. In pipelined reads and in reads with writes on a follower, and in pipelined writes on the leader, no function of Varve's took over 3% of the samples.
A follower's default cache missed 4 times in 2.8 million reads. The leader's is cold, since only the followers' are warmed, so its conditions mostly read the disk cache.

**On a far store with default settings, writes are bound by their wait.** 256 connections that each wait 125 ms make 2,000 a second, and 1,024 writers hold the mixed load to 116,000.
`durability deputies` removes that: its writes are 37 times as many, and level with a directory's.

What to try next is to time ebd2d63 and the releases since in turn, on pipelined reads, and to let the search for connections go past 1,024, where fresh reads were still at their best.

## The method

The workloads, the checks of each answer, the peers' settings and versions, and the options are [as before](comparison-before-0.2.0.md#how-it-measures), but for Varve's settings.
It has its default caches, of 1 GiB of memory and 10 GiB of disk, where the peers have 4 GiB of memory or more. Every system's data fits in its memory.
Varve's writes are conditional, and go to all three nodes. The peers' are plain, go to the leader, and are answered once two of three nodes have synced them.
The report now asks twice the best peer of every workload, where point reads had to beat only Valkey and be twice the peers that keep data on disk.
