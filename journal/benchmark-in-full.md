# The benchmark, in full

This is the whole method of the main benchmark. [The manual](../docs/performance.md) has the short form, and the current figures.

`varve bench harrowgate` runs the main job: point reads, conditional writes at every node and long
pinned scans, all at once, while checkpoints are published, adopted and pruned. It checks every
answer. `varve demo` is a one-minute version, sized to the machine.

```
varve bench harrowgate                                     # the peak: 16 nodes, 40 million rows
varve bench harrowgate --nodes 3 --rows 1000000 --rate 0.1 --length 2m
varve bench harrowgate --rate 2 --json > twice-the-peak.json
varve bench harrowgate --fault kill-leader
varve bench harrowgate --avoid-leader                      # the same load, all sent to followers
varve bench harrowgate --floor                             # the same load, on servers that only reply
```

It starts a cluster in a new directory under `--dir` or `$TMPDIR`, loads the data, offers the load with
a line each second, reads every key once more, prints a report, and removes the directory.

| Exit code | Meaning |
| --- | --- |
| 0 | Every answer was right, whatever the verdict |
| 1 | An answer was wrong, a node died unasked, or a step such as the load could not be done |
| 2 | An option was wrong, or the run was interrupted |

## The job

Harrowgate Freight is a made-up firm with 40 million shipments in 3 TB, or 75 KB each. If every read
moved that much, reads alone would be 26 GB/s. So the benchmark assumes that a shipment is a small
status row plus its documents. `--profile whole-records` measures the literal reading.

| | Default | Options |
| --- | --- | --- |
| Cluster | 16 nodes, a checkpoint every 30 s, 60 s of retention, a 1 s lease, and two deputies if the store is on S3 | `--nodes`, `--checkpoint-interval`, `--retention`, `--lease`, `--deputies`, `--durability`, `--node-threads` |
| Clocks | [Not trusted](../docs/operations.md#virtual-machines), as on any node by default | `--trust-clock` |
| Store | A directory | `--store s3://bucket/prefix`, [`--store-delay`, `--store-tail`](../docs/command-line.md#serve) |
| Caches | 1 GiB of memory a node. No disk cache: on one machine the page cache does that job. | `--cache-memory`, `--cache-disk` |
| Rows | 40 million `shipment/...` keys, with JSON of 200 to 1,200 bytes, mean 600 | `--rows`, `--seed` |
| Documents | `document/...` keys, with 4 KB to 1 MB of noise, mean 75 KB. One for every 100 rows, or fewer if they would fill over a quarter of the disk that the rows leave. | `--documents` |
| Reads | 350,000 a second: 75% `LATEST`, 25% up to 50 s old (or 5/6 of the retention, if that is less) | `--reads`, `--rate` |
| Writes | 25,000 a second: 60% `UPDATE` (half with `IFVERSION`, half with `READAT`), 15% `PUT`, 10% `INSERT` of a deleted key, 10% `DELETE`, 5% `COMMIT` of three to five keys. No tokens, and no retries. | `--writes`, `--rate` |
| Mix | 1% of both are of documents. Reads follow Zipf 0.99 and writes Zipf 0.7 over one ranking, which 100 cold keys enter at the top each second. | `--document-share` |
| Scans | Always two, pinned, each over a quarter of the rows and paced to take 90 s | `--scans`, `--scan-rows`, `--scan-length` |
| Clients | About 2,000 connections that read rows, spread evenly over the nodes. Writes, document reads and document writes each have an eighth as many again. | `--connections`, `--threads` |
| Deadlines | Each write carries `MAXTS`, as the Python client's do, 50 s ahead. Nodes of 0.4.0 need `notafter`. | `--deadlines none\|maxts\|notafter` |
| Length | 5 minutes, after 30 s of warm-up | `--length`, `--warm-up` |

`whole-records` has only documents (400,000, if the disk allows), a tenth of the rates, no scans or pins,
10 s of retention and a checkpoint every 5 s. Other options override a profile's choices.

The generator has a thread for each 40,000 requests of rows a second. Beside nodes that it started, those
threads are at most 40% of the cores. Each keeps to as few nodes as it can, and every node gets the same load.
With `--avoid-leader`, the node that leads at the start is asked only for `INFO`, and the others share
its part. That stays so if another node takes the lead.

If the tables outgrow the disk caches, it sends reads and scans to their keys' owners, as Varve's clients do. Unlike them it still gives the
leader its even part, unrouted. The report gives the share of reads that were routed, and what the nodes fetched from each other. `--no-route` sends every
read to the next node in turn, as a Redis client behind a balancer would.

A scan has one pin and one timestamp, and is one cursor on one connection, in key order. It is the client's own scan,
as in `varve export`: it asks for each page when the one before begins to arrive, and its pages grow from 250 rows up
to 4 MiB while it has to wait for them. After a stall it catches up at twice its pace.

The loop is open. Each request is due at a set time, whatever became of those before it, and its wait
runs from then. So a wait includes the generator's own delay, which is reported too. A failure is an
infinite wait. `CONFLICT` is an answer. Conditions name the newest version that the generator knows, so a
write conflicts only when it races another. With only a few thousand rows, over 10% may.

## Uneven loads

Each keeps the mean rates, the checks and the limits. They can be combined, and offered to the floor too.

| Option | Effect |
| --- | --- |
| `--hot-key-share 0.3` | That part of the rows' reads and writes is for one key. Those writes are `PUT`s. |
| `--burst 3` | The first tenth of each second has three times the mean rate, and the rest has what is left. At 10, nothing is left. The generator starts enough threads for the burst. |
| `--busy-node-weight 3` | The last node that takes requests gets as many requests and connections as three others. |
| `--shared-connections` | Reads of both kinds, writes and documents all take turns over the `--connections`. With `--connections 16 --threads 16`, each of 16 nodes has one, as from a client that pipelines a whole application. |

A connection takes 1,024 unanswered requests. More fail at once, unsent.

## The verdict

| Verdict | When |
| --- | --- |
| held | The p99 of reads is at most 5 ms **in the worst second**. Over the whole run, their p99.9 is at most 10 ms, and the p99 of writes and of documents at most 50 ms. At least 90% of writes commit. No scan ends over a tenth late. Nothing is wrong or fails. |
| void | A live node picked up no checkpoint, nothing was pruned, or 1% of requests left the generator over 5 ms late. A wrong answer or a dead node makes such a run "not held" instead. |
| not held | Anything else. The report lists each limit that was missed. |

`--network-round-trip` is added to every limit. `--store-round-trip` and `--store-delay` are added to
those for writes and documents.

A request counts in the second when it was due. The line printed each second instead shows what was
answered in that second. Percentiles are rounded up, by at most 1 part in 64.

## What is checked

Each value carries the number of the write that made it, and a hash of the seed, its key and its bytes.
The generator keeps the history of every key that it writes, at every size: about 8 bytes for each key
and 100 for each write.

| Answer | Must be |
| --- | --- |
| A read | Exactly the value and version that the key had at the reply's timestamp, which is the one asked for |
| `LATEST` | At or after every commit, of any key, that was acknowledged or seen before the request was sent |
| A scan | Every key that was present at its timestamp, once and in order, with no `TOOOLD` under its pin |
| A commit | Above every timestamp committed or read before it was sent, with all its conditions true just before it |
| `CONFLICT` | About a key whose condition was false, in a committed state, at some moment while the write was under way |
| The final state | Every acknowledged write, by a pinned scan of all rows and documents after the run |

An answer that may rest on a write in flight is judged once that write's own reply has come. A write
whose reply is lost or `UNKNOWN` is in doubt: its value may appear, and must then stay. Until a read
shows it, conditions on that key are not judged. Timing starts after the warm-up, but checking starts at
once.

## Faults

`--fault` does one of `kill-leader`, `kill-follower`, `pause-leader` or `pause-follower` (for `--pause-length`), and
`stepdown`, halfway or at `--fault-at`. Requests on a broken connection fail, and that node gets no more
until it answers again. The report adds a table of the waits on the other nodes. Its `longest` column
shows how long writes, `LATEST` reads and reads of the past were held up.

After a pause, the report says how long the node took to catch up: from the pause's end to the first of
three tenths of a second in a row in which all its reads were normal. A read counts where it was due. It is
normal within 10 ms, or within twice the longest wait of the median tenth before the pause.

## A running cluster, from several machines

```
varve bench harrowgate --node db1:7400 --password-file pw --seed 7 --drivers 4 --driver 0
```

The benchmark overwrites `shipment/...`, `document/...` and `bench/...` keys. It first reads the shipments
and documents that it would overwrite, and the first and last key of each kind, and exits with 2 if no
run wrote one of them. Nothing else may write those keys during the run. It finds the other nodes
itself, and leaves the cluster's settings alone. Each connection first checks `varve_cluster_id`. If
another cluster takes over an address, its replies count as failures, and the run ends with exit code 1.

Start each driver with the same options and its own `--driver`. Each loads and writes a quarter of the
keys, in blocks of up to 1,000, offers a quarter of the load, and waits until all have loaded. It reads all
keys. It checks its own exactly, and the others' only for their bytes and order. Each scan runs on one
driver, so drivers 0 and 1 each receive 70 MB/s more at the peak. `--only-given-nodes` keeps a driver to the
nodes that it names.

Each driver reports its own part. To get the whole run's report and verdict, give each `--json`, and then:

```
varve bench harrowgate --merge report-*.json [--json]
```

It needs every driver's report, and the build that made them. Percentiles come from the summed histograms,
by node and by second. Seconds are matched by number, and `setting` says how far apart the drivers started.

One load can serve many runs. Give each later run the same `--seed`, `--rows` and `--documents`, and
`--rerun 1`, `--rerun 2` and so on. It scans its keys instead of loading them, checks each value's bytes,
and starts the histories from what it found. With `--store` in place of `--node`, each run starts its own
cluster on that store.

An earlier run's write in doubt would look like a wrong answer if it committed late. So each driver keeps a
key under `bench/writer/`, and removes it only if all its writes got definite answers. A run that finds such
a key first waits until no such write can commit: 50 s from when that driver stopped writing, or from now if
it was killed. Start a run only once the last one's drivers have gone.

## The floor

`--floor` measures what the machines and the network allow. The same generator offers the same load, over
the same connections, to servers that only reply. Run it in turn with Varve on the same machines, and give
Varve's waits and CPU time as ratios to it. It changes no limit.

```
varve bench harrowgate --floor             # starts a process for each of the 16 nodes
bench/main_job/run floor                   # the floor and Varve in turn, three times, with the ratios

varve floor --listen 0.0.0.0:7400 --threads 4                     # or on each node's machine, and then
varve bench harrowgate --floor --node db1:7400,db2:7400,db3:7400  # --drivers and --merge work as above
```

| | On the floor |
| --- | --- |
| A server | Varve's own event loop, with one receive and one send for each batch of requests. It stores nothing, and has no password or TLS. |
| Reads and scans | Every key is present. Rows and documents have the real spread of sizes, and come from one buffer. |
| Writes | Each is received whole, and answered at once with the time. None conflicts. |
| The generator | Loads nothing, and **checks no answer**. It still parses each reply, hashes its value, looks its key up and keeps the history of its writes, so that it costs as much. |
| The verdict | By the same limits, but it needs no pickups or pruning |
| `--node` | Lists every server, since they know nothing of each other. Drivers wait for each other at the first, so give all the same one. A real node is refused. |
| `--fault` | Only `pause-follower` and `kill-follower`. Every server counts as a follower. |

## The report

`--json` prints it as JSON, and the progress on standard error. Waits are in milliseconds, and `null` is
an infinite one. The text has the main figures on one line, just before the verdict:

```
Headline      system=floor verdict=held p50_ms=0.79 p99_ms=1.49 p99_9_ms=2.65 worst_second_ms=2.11 seconds_within=1.000 stolen_cores=0.07 follower_us=17.1 node_cores=2.40 generator_cores=2.79 generator_late_ms=0.41
```

| Field | Holds |
| --- | --- |
| `verdict`, `reasons`, `floor` | As above |
| `answers_checked`, `wrong_answers`, `wrong_examples`, `breakdowns` | The checks, each driver's first 20 wrong answers, and nodes or steps that broke |
| `waits`, `waits_on_other_nodes` | Rate, p50, p99, p99.9, longest and failures, for each kind of request |
| `worst_second`, `worst_second_on_a_node`, `read_p99_ms_by_second` | The reads' p99 by second |
| `seconds_within_limit` | How many seconds had that p99 within the limit, and their share. It changes no verdict. |
| `slow_turn_ms_by_second` | The nodes' [slow turns](../docs/operations.md) together, by cause. `bench/seconds.py REPORT` lists the worst seconds with their causes, and `--plot FILE` draws waits and memory over time. |
| `stolen_cores` | Time that a virtual machine's host gave to others, by second, from `/proc/stat` on the driver's machine. Merged, each second has the most that any driver saw. It changes no verdict. |
| `follower_us_per_request`, `node_cores` | All the followers' CPU time, divided by the reads and writes sent to them; all nodes' cores. The first is `null` for one of several drivers, until merged. |
| `pickup_seconds`, `other_seconds` | Its median and its worst, over the seconds in which any node picked up a checkpoint, and over the rest |
| `catch_up` | After a pause: the `seconds` until the node's reads were normal, or `null` if they never were |
| `stalls`, `timed_from_ts` | The longest wait and the failures for each second, node and kind in which a request failed or took 100 ms; when second 1 began |
| `commits_per_s`, `commit_share`, `conflicts`, `failed`, `failures` | What became of requests; failures by error word |
| `scans`, `scan_rows_per_s` | Each scan's rows, time and pickups crossed |
| `pickups`, `pruned_bytes`, `horizon_moved_s`, `leader_changes` | The fewest pickups on a live node, and the ingest that all nodes pruned |
| `staleness` | The nodes' lag, sampled four times a second |
| `nodes`, `generator` | CPU in cores, peak memory, and each node's own waits, with its reads' p99 by second |
| `store_requests` | Requests and bytes, summed over the nodes |
| `scenario`, `setting`, `load_s` | The options; the hardware, the store and whether the data fitted in the caches, to quote with any figure |
| `measurements` | Only from one of several drivers: its histograms, packed for `--merge` |

[Performance](../docs/performance.md) has the figures, and the script that repeats them.

## Where the time goes

```
bench/time_spent/run sample > db1.jsonl &                # on every machine, before the run
bench/time_spent/run report report.json *.jsonl          # after it
```

For the run's timed part, this gives each kind of machine's share of time computing, in the kernel, waiting for the disk, stolen and idle, and its traffic.
For the leader and the mean follower it gives the cores that each thread ran for and waited for, and the mean wait of each kind of request, to the store too.
It needs the nodes' default HTTP ports, and `--name` before `--listen` on their command lines.

## The demo

`varve demo` runs the same job and checks on three or five nodes, with short intervals. It shows a read
refused as too old, pinned scans that cross pickups, and a leader kill. Two cores are enough. `--length`
shortens it, `--cores` resizes it, and `--dir` says where its files go. It removes them when it ends, on
Ctrl-C too.
