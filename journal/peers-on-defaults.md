# Beside the peers, on default settings

The [earlier comparison](peers.md#the-third-published-figures) predates 0.2.0. It gave Varve trusted clocks, a larger cache and only a directory, where a write is synced once and the peers' three times.

`bench/compare` builds Varve and a load generator, installs Valkey, Kvrocks, PostgreSQL, MongoDB and etcd from Debian and conda-forge, and runs them in turn on one machine.
It needs `micromamba` and at least 16 cores. It now runs Varve three ways:

| Name | Store | Settings | A write is answered once |
| --- | --- | --- | --- |
| `varve` | A directory | The defaults | One copy is synced |
| `varve-deputies` | `blob_server --delay-ms 25 --tail 4` | `durability deputies`, and a `--log-dir` for each node | **All three nodes have synced it. This is the one to compare with the peers' writes.** |
| `varve-far` | The same | The defaults | The store has it. No peer offers that. |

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
| Loop | Closed: a connection sends one request, or 16 if pipelined, and waits for the answers. So these are peak rates. The main job measures waits. |
| Connections | One for scans and 256 for durable writes. Otherwise the first round tries 16 to 1,024 and keeps each system's best. |
| Generator | One C++ program that speaks each wire protocol over the same sockets, so no client library slows one system more than another. |
| Ceiling | The server of the floor, which only replies: one receive and one send for each batch. |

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
