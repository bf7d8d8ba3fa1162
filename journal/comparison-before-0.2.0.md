# The comparison with peers, before 0.2.0

This has the method, the peers' settings and the first figures. [The manual](../docs/performance.md) has the current ones.

`bench/compare` builds Varve and a load generator, installs Valkey, Kvrocks, PostgreSQL, MongoDB and
etcd from Debian and conda-forge, and runs them in turn on one machine. It needs `micromamba` and at
least 16 cores.

## Figures

These are from an otherwise idle 32-core virtual machine (AMD EPYC), whose host has other tenants, with
1 million rows. No answer was wrong in any run. **The runs last 2 s, and there are only three of each.**
Varve's worst run was within 13% of its median, except in pipelined reads (21%) and the scan of keys
(23%). So a gap of a few percent, between two systems or to a target, does not show which is ahead.
The commit measured predates the windows on writes, which may slow pipelined writes, and the present
read path. [The journal](holding-the-peak.md#beside-valkey) has a later comparison with Valkey alone.
Varve trusted its clocks in both. The script now gives it the default settings, with which `LATEST` reads with 7% writes ran at
[1.2 to 1.5 times Valkey's rate](fresh-reads.md#a-distant-store-and-valkey).

```
bench/compare --seconds 2      # at commit ebd2d63; 14 minutes
```

| A second: median (worst) of 3 | varve | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 446k (425k) | 271k (235k) | 251k (230k) | 120k (97.4k) | 34.9k (34.6k) | 48.9k (48.8k) |  |
| The same, LATEST | 367k (347k) |  |  |  |  |  |  |
| Point reads, RECENT | 551k (502k) | 321k (320k) | 261k (236k) | 117k (108k) | 40.8k (40.4k) | 49.5k (45.4k) | 657k (635k) |
| Point reads at a timestamp | 506k (482k) |  |  |  | 41.6k (36.1k) | 56.8k (51.7k) |  |
| Point reads, LATEST | 502k (478k) |  |  |  |  |  |  |
| Pipelined reads | 3.64M (2.86M) | 1.66M (1.52M) | 928k (818k) | 439k (392k) | 319k (304k) | 382k (345k) | 7.46M (7.01M) |
| One scan | 1.75M (1.73M) | 436k (375k) | 243k (186k) | 607k (590k) | 458k (457k) | 317k (194k) |  |
| One scan, keys only | 5.64M (4.35M) | 2.75M (2.02M) | 1.04M (855k) | 1.95M (1.88M) | 1.32M (1.27M) | 752k (621k) |  |
| Durable writes | 91k (79.6k) | 38.9k (32.6k) | 19.1k (16.6k) | 14.4k (13k) | 8.37k (8.18k) | 22k (20.6k) |  |
| Pipelined writes | 307k (298k) | 178k (157k) | 129k (80.2k) | 76.7k (68.2k) | 21.2k (16.8k) | 31.3k (11.6k) |  |

A generator thread was up to 88% busy against Varve and 85% against the ceiling, so their true peaks may
be higher. Against the peers none was over 59% busy. The search for the best connection count ends at 1,024.

| Connections, busiest generator thread | varve | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 512, 60% | 1024, 33% | 1024, 37% | 32, 28% | 1024, 11% | 256, 17% |  |
| The same, LATEST | 1024, 53% |  |  |  |  |  |  |
| Point reads, RECENT | 1024, 88% | 128, 45% | 1024, 39% | 64, 28% | 128, 12% | 256, 16% | 512, 65% |
| Point reads at a timestamp | 512, 62% |  |  |  | 128, 12% | 256, 16% |  |
| Point reads, LATEST | 1024, 61% |  |  |  |  |  |  |
| Pipelined reads | 256, 56% | 64, 24% | 1024, 14% | 16, 14% | 128, 9% | 64, 13% | 1024, 85% |
| One scan | 1, 66% | 1, 30% | 1, 15% | 1, 44% | 1, 20% | 1, 59% |  |
| One scan, keys only | 1, 74% | 1, 27% | 1, 14% | 1, 20% | 1, 23% | 1, 8% |  |
| Durable writes | 256, 13% | 256, 8% | 256, 6% | 256, 4% | 256, 3% | 256, 10% |  |
| Pipelined writes | 128, 7% | 1024, 4% | 1024, 3% | 32, 2% | 64, 1% | 16, 3% |  |

## Targets

Varve meets 11 of these 14 in the median, and 7 in its worst run. "Varve has" is its median, and its worst
run, as a share of what the target needs. The two paces are extrapolated from 1 million rows in memory.

| Workload | Target | Needs | Varve has | Verdict |
| --- | --- | --- | --- | --- |
| Reads with 7% writes | 2x the best peer (valkey) | 542k | 82% (78%) | **missed** |
| Point reads, RECENT | 2x the best peer on disk (kvrocks) | 521k | 106% (96%) | met |
| Point reads, RECENT | ahead of Valkey | 321k | 172% (157%) | met |
| Point reads, RECENT | 80% of the ceiling | 525k | 105% (96%) | met |
| Point reads at a timestamp | 2x the best peer on disk (kvrocks) | 521k | 97% (93%) | **missed** |
| Point reads at a timestamp | ahead of Valkey | 321k | 158% (150%) | met |
| Point reads at a timestamp | 80% of the ceiling | 525k | 96% (92%) | **missed** |
| Point reads, LATEST | 80% of RECENT | 441k | 114% (108%) | met |
| Pipelined reads | 2x the best peer (valkey) | 3.32M | 110% (86%) | met |
| Durable writes | 2x the best peer (valkey) | 77.7k | 117% (102%) | met |
| Pipelined writes | 250,000 a second | 250k | 123% (119%) | met |
| One scan | 2x the best peer (postgresql) | 1.21M | 144% (142%) | met |
| One scan | the pace of 10 million rows in 6 s | 1.67M | 105% (104%) | met |
| One scan, keys only | the pace of 10 million rows in 2 s | 5.00M | 113% (87%) | met |

The misses are all in unpipelined reads, where about four fifths of a node's time is the kernel's.
[The journal](read-path.md#what-is-still-missed) has the profile.

## How it measures

| | |
| --- | --- |
| Cluster | One leader and two followers on loopback, each held to 4 cores. The generator has the other cores. All nodes share one disk. |
| Turns | In each round every system in turn starts empty, loads fresh rows, does its upkeep (checkpoint, compaction or vacuum), has its followers' caches warmed, and runs every workload. |
| Data | Rows of 600 incompressible bytes, which **fit in every system's memory**. Pipelined writes carry 200 bytes. |
| Keys | Zipf 0.99 for reads and 0.7 for writes, over one ranking. A key has one write in flight at a time, so **no write conflicts**. |
| Reads | Sent to the two followers. Reads at a timestamp, and scans, ask for the end of the load, after later writes. |
| Writes | Varve: `UPDATE ... IFVERSION`, sent to all three nodes. Peers: plain writes, sent to the leader. |
| 7% writes | Readers and as many writers, either of which is held back to keep the share. The rate counts both. Varve reads at `RECENT`, which is the nearest to what the peers' followers give. |
| Loop | Closed: a connection sends one request, or 16 if pipelined, and waits for the answers. So these are peak rates. [The main job](benchmark-in-full.md) measures waits. |
| Connections | One for scans and 256 for durable writes. Otherwise the first round tries 16 to 1,024 and keeps each system's best. |
| Generator | One C++ program that speaks each wire protocol over the same sockets, so no client library slows one system more than another. |
| Ceiling | The server of [the floor](benchmark-in-full.md#the-floor), which only replies: one receive and one send for each batch. |

Every answer is checked, and one error or wrong answer ends the comparison. A value must be byte for
byte one that was written to that key. A `LATEST` read must be no older than the last acknowledged
write, and a read at a timestamp must show the loaded value. A scan must give every row once, in
order where the system has one. At the end of a turn the leader must hold every key's last write.

## Settings, and what each system promises

`bench/peers/systems.py` has every setting. Caches hold all the data, and the peers' compression is
off, since the values are noise.

| System | A write is answered once | A follower's read | 16 pipelined writes | The scan |
| --- | --- | --- | --- | --- |
| Varve | It is synced in the store, here **one** directory | At most 5 s stale, at a timestamp, or linearizable | 16 conditional commits | `RANGE` at a timestamp |
| Valkey 9.1 | Two nodes have synced it (`appendfsync always`, `WAITAOF 1 1`) | Any staleness | One `MSET` | `SCAN` and `MGET`: unordered, and not a snapshot |
| Kvrocks 2.14 | Two nodes have synced it (`write_options.sync`, `WAIT 1`) | Any staleness | One `MSET` | `SCAN` and `MGET`: not a snapshot |
| PostgreSQL 18.6 | Two nodes have synced it (`ANY 1` standby) | Any staleness | One transaction | One streamed `SELECT`: a snapshot of the present |
| MongoDB 7.0 | Two nodes have synced it (`w: majority`, `j: true`) | Any staleness, or at a timestamp | One `update` command | One streamed cursor at a timestamp |
| etcd 3.4 | Two nodes have synced it | Any staleness, or at a revision | One `Txn` | `Range` at a revision |

- **The write rows favour Varve in one way.** It syncs one copy and leaves redundancy to the store,
  while each peer syncs three copies to the same disk and waits for two. On a store such as S3 each of
  Varve's writes would wait far longer than it does here.
- MongoDB and etcd get pipelined reads as one request for 16 keys, which is less work than 16 requests.
- Kvrocks blocks a worker for each sync, so its leader has 64. It now and then never answers a `WAIT`,
  which idles that connection for the rest of the run. The JSON counts these as `stranded`.
- etcd is restarted after the load, because until then each read copies a buffer that the load enlarged.
  Releases after 3.4 were not measured.

## Options

```
bench/compare --systems varve ceiling --workloads recent latest --connections 256
bench/compare --repeats 1 --json first.json
bench/compare --repeats 2 --merge first.json --json all.json
```

| Option | Default | Meaning |
| --- | --- | --- |
| `--systems`, `--workloads` | all | What to run |
| `--rows`, `--value-bytes` | 1,000,000 and 600 | The data. At least 50,000 rows. |
| `--seconds` | 3 | Each run, after a sixth of that to warm up. Scans repeat for a third of it, and always finish. |
| `--repeats` | 3 | Rounds. 0 only installs, and reports what is merged. |
| `--connections` | | One count, in place of the search |
| `--generator-threads` | 16 | |
| `--varve` | `build/varve` | The program to measure |
| `--programs`, `--data` | `build/peers/programs`, `$TMPDIR` | Where peers are installed, and where nodes keep files. The second must be on a real disk. Under root PostgreSQL runs as `nobody`, who must be able to reach both. |
| `--json`, `--merge` | | Write every run and verdict; add earlier runs, whose connection counts are then kept |

A failed turn leaves its nodes' logs under `--data`.
