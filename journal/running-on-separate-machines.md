# Running on separate machines, and the figures at 8473f81c

How to run [the benchmark](benchmark-in-full.md) with one node on each machine, and what it measured. **In the last run, on sixteen crowded virtual machines of 4 cores, Varve did not carry the peak:**
58% of writes failed. No answer was wrong, and [power cuts](#power-cuts) lost no acknowledged write.

## Running it

The scripts in `bench/hosts/` need `varve` or `minio` on `PATH`, curl and Python 3. On every host:

```sh
export AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... AWS_ENDPOINT_URL=http://store1:9000 VARVE_S3_SYNCS=yes
export VARVE_STORE=s3://freight/run1 VARVE_PASSWORD_FILE=/etc/varve/password
```

| On | Run | It |
| --- | --- | --- |
| The store's host | `store 0.0.0.0:9000 /srv/minio freight` | Starts MinIO with [the settings that it needs](../docs/stores.md#which-stores-are-safe) |
| Some hosts, then another | `measure_network.py listen db2`, `measure_network.py measure db2 db3` | Times idle round trips and bulk sends |
| Every load host at once | `measure_network.py offer --rate 26786 --connections 143 db1 db2 ...` | Times a bare echo at that host's share of the job's rate |
| A node's host | `measure-store freight` | Times bare creates and gets |
| Each node's host | `node db1 /var/cache/varve --threads 2 --cache-memory 5GiB --cache-disk 30GiB` | Makes the cluster if need be, and serves |
| Each load host | `varve bench harrowgate --node db1:7400 --seed 7 --drivers 14 --driver 0 --json > report-0.json` | Loads, times and checks. With `--rerun N` it uses the data already there. |
| Anywhere | `varve bench harrowgate --merge report-*.json` | Gives the whole run's report and verdict |
| Anywhere, after faults | `stalls.py faults.txt report-*.json` | Gives the slowest and the failed requests for each line of `UNIX_TIME NODE LABEL` |
| Anywhere, with the nodes stopped | `varve verify` | Checks the store |

40 million rows take 11.5 GB in the store. History and dead values add to that: ten minutes of the peak filled
24 GB. MinIO also frees deleted objects more slowly than the peak makes them, so these runs emptied its
`.minio.sys/tmp/.trash` every few seconds.

## The main job

One run of each, at commit 8473f81c, with 40 million rows, 20,000 documents and the nodes' default settings. There were 16 nodes of 4 AMD EPYC cores, 14 drivers of 3, and one MinIO of 8.
Their traffic ran through tunnels that took over a core of each node, and their hosts withheld 12 to 25% of their time on average, and up to 68% from one. So every run is void, the floor's too, and no wait carries over to other machines.

| Waits in ms | The floor, 40 s | The peak, 4 minutes | With `--avoid-leader`, 150 s |
| --- | --- | --- | --- |
| `LATEST`: p50, p99 | 10, 254 | 78, 4,325 | 102, 9,044 |
| Reads of the past: p50, p99 | 11, 256 | 21, 3,539 | 22, 7,537 |
| Reads that failed | None | 0.5% | 0.9%. None in the first minute. |
| Writes that failed | None | 60% | 35%. In the first minute, 3%. |
| Wrong answers | | None in 52 million | None in 50 million |

**Keep clients off the leader,** as Varve's own clients and [`/readyz/follower`](../docs/operations.md) do. With a sixteenth of the reads on its machine, its threads waited for a core three to six times as long as they ran.
**Give it cores that are its own.** After the first minute of the last column, its host took about two thirds of its time. It kept the lead for another 80 s, and writes were refused meanwhile.
[The journal](where-the-time-goes.md#sixteen-machines-again-with-owners) shows who waited for what.

## Power cuts

The same cluster with `durability deputies`, at half the peak. Four nodes had a `--log-dir`, and the others `--never-lead`. A cut killed the node and dropped that directory's unsynced writes, with no reboot. The node was started 4 s later.
Each was tried once. **None of 45 million answers was wrong, and the final scan found every acknowledged write.**

| Cut | A new leader, from the cut | The writes that the store lacked came from |
| --- | --- | --- |
| The leader | Within 1 s | A deputy |
| The leader and both deputies | 7 s | Their disks |
| All 16 nodes | 11 s | Their disks |

## Older builds

[Builds from before 0.2.0](separate-machines.md#the-runs-that-followed), with trusted clocks, quieter nodes of 5 cores and disks that held all the tables, carried the peak for five minutes with a read p99 of 48 ms.
That page also has 64 nodes, cold starts and partitions, none of which has been run again.
