# What proof from present objects costs

Between dc27ab18 and d191c633, commits on MinIO gained [latches](latches.md), and many other bugs were fixed. These runs measure all of it together.
**On MinIO the median write takes 2.7 times as long, 22 ms against 8, and the median read 1.4 times.** On a directory the median write
takes 13% longer, and reads are within the old build's range. No answer was wrong, no request failed, and no leader changed.

## Method

An otherwise idle virtual machine, with 32 AMD EPYC cores and 126 GiB, carried the nodes, the generator and MinIO. The builds ran in turn, the old one first,
three times each and with no warm-up round. Each turn ran both loads, on new stores. Each cell has every run, in order. Waits are in ms.

Nodes had their default settings. The cluster's checkpoint interval and retention were shortened, so that even these runs pick up checkpoints and prune.
MinIO was RELEASE.2025-01-20T14-49-07Z, on loopback, with one drive and with syncs on.

```
scripts/install-packages build && cmake --preset release && cmake --build build --target varve
micromamba create -y -p "$PWD/mn" -c conda-forge minio-server

D=$(mktemp -d -p "$PWD")
bench="build/varve bench harrowgate --json --dir $D --seed 77 --warm-up 3s --checkpoint-interval 5s --retention 10s --scan-length 15s"
VARVE_ACCEPT_NO_JOURNAL=yes $bench --nodes 16 --rows 1000000 --documents 1000 --rate 0.25 --length 20s

mkdir -p $D/drive/bench
export AWS_ENDPOINT_URL=http://127.0.0.1:19000 AWS_ACCESS_KEY_ID=varve-test AWS_SECRET_ACCESS_KEY=only-for-tests VARVE_S3_SYNCS=yes
MINIO_ROOT_USER=varve-test MINIO_ROOT_PASSWORD=only-for-tests MINIO_FS_OSYNC=on MINIO_IDLE_TIMEOUT=1s \
  MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
  mn/bin/minio server --quiet --address=127.0.0.1:19000 --certs-dir=$D/certs $D/drive &
until curl -sf $AWS_ENDPOINT_URL/minio/health/cluster; do sleep 0.2; done
$bench --store s3://bench/run --nodes 4 --rows 200000 --documents 500 --rate 0.02 --length 15s
kill $!
```

## MinIO

| 4 nodes, 2% of the peak | dc27ab18 | d191c633 |
| --- | --- | --- |
| Verdict | Not held, in all three | Not held, in all three |
| Reads: p50 | 2.33, 2.37, 2.24 | 3.26, 3.23, 3.23 |
| Reads: p99 | 9.2, 9.3, 8.6 | 10.1, 10.1, 10.2 |
| Writes: p50 | 8.1, 8.1, 7.9 | 22.0, 21.3, 22.5 |
| Writes: p99 | 19, 19, 19 | 35, 48, 36 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |
| Wrong answers, of 457,000 a run | 0, 0, 0 | 0, 0, 0 |
| Cores of all nodes | 4.03, 4.10, 3.86 | 4.40, 4.44, 4.41 |
| The leader's cores | 1.96, 2.00, 1.89 | 2.34, 2.35, 2.33 |
| A follower's CPU time for a request, µs | 368, 374, 349 | 366, 372, 368 |
| Creates in the run, thousands | 6.7, 6.7, 6.7 | 10.9, 11.0, 10.8 |
| Gets, thousands | 48, 48, 48 | 95, 96, 95 |
| Looks, thousands | 52, 52, 52 | 60, 61, 60 |
| Cores that the host withheld | 0.15, 0.22, 0.04 | 0.09, 0.08, 0.13 |

A commit now makes two synced writes in a row, where it made one. That alone would be expected to double a write's wait at most. The rest may come from a busier MinIO,
which would explain the slower reads too. No profile was taken.

## A directory

| 16 nodes, a quarter of the peak | dc27ab18 | d191c633 |
| --- | --- | --- |
| Verdict | Held, in all three | Held, in all three |
| Reads: p50 | 1.01, 0.98, 0.94 | 0.97, 0.92, 0.98 |
| Reads: p99 | 2.17, 2.08, 2.02 | 2.17, 2.08, 2.17 |
| Writes: p50 | 3.17, 3.20, 3.10 | 3.58, 3.49, 3.65 |
| Writes: p99 | 6.85, 6.27, 5.89 | 8.13, 6.78, 7.36 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |
| Wrong answers, of 3.9 million a run | 0, 0, 0 | 0, 0, 0 |
| Cores of all nodes | 9.01, 9.08, 8.85 | 9.24, 9.27, 9.24 |
| The leader's cores | 2.52, 2.51, 2.50 | 2.82, 2.81, 2.85 |
| A follower's CPU time for a request, µs | 73.9, 74.7, 72.3 | 73.0, 73.6, 72.7 |
| Creates in the run, thousands | 18.8, 18.7, 18.9 | 19.0, 19.2, 19.0 |
| Gets, thousands | 836, 836, 836 | 833, 834, 835 |
| Looks, thousands | 111, 123, 130 | 323, 370, 319 |
| Cores that the host withheld | 0.05, 0.08, 0.01 | 0.02, 0.01, 0.01 |

A directory has no latches, but each look at the gate now asks for the next door as well as the claim. The nodes count 2.6 times as many looks.
That is the likely cause of the leader's 12% more CPU time, though no run tested it alone.

## Not measured

- MinIO's own CPU time. The whole machine used 678, 646 and 617 CPU seconds for a turn of the old build, and 729, 734 and 722 for one of the new.
- MinIO with several drives or across a network, and Amazon S3.
- The full peak, a run of full size or length, and the time of a failover.

## Again, at 1a0c5b05

The method is the same. The host was busy in each build's first run. No answer was wrong, and no request failed.

| Waits in ms | dc27ab18 | 1a0c5b05 |
| --- | --- | --- |
| Directory: verdict | Not held, held, held | Void, held, held |
| Directory: reads, p50 | 1.14, 0.94, 0.87 | 1.49, 0.92, 0.93 |
| Directory: reads, p99 | 7.2, 2.1, 1.8 | 69, 2.0, 2.0 |
| Directory: writes, p50 | 3.58, 3.14, 3.04 | 5.38, 3.46, 3.42 |
| Directory: writes, p99 | 14, 8.2, 4.5 | 91, 7.8, 5.3 |
| Directory: cores that the host withheld | 1.27, 0.21, 0.02 | 3.09, 0.01, 0.01 |
| MinIO: verdict | Not held, in all three | Not held, in all three |
| MinIO: reads, p50 | 2.30, 2.30, 2.18 | 3.42, 2.98, 2.98 |
| MinIO: writes, p50 | 7.9, 8.2, 6.9 | 25.1, 19.2, 18.7 |
| MinIO: writes, p99 | 20, 22, 17 | 75, 31, 30 |

## Again, at f4ac93e6

The method is the same, and the host was quiet. No answer was wrong, and no request failed. On a directory every run held, and on MinIO none did.

| Waits in ms | dc27ab18 | f4ac93e6 |
| --- | --- | --- |
| Directory: reads, p50 | 0.89, 0.90, 0.89 | 0.96, 0.94, 0.99 |
| Directory: reads, p99 | 1.84, 1.90, 1.87 | 2.11, 1.98, 2.18 |
| Directory: writes, p50 | 2.94, 2.94, 3.01 | 3.39, 3.46, 3.74 |
| Directory: writes, p99 | 5.2, 4.4, 7.7 | 5.6, 7.2, 10.1 |
| MinIO: reads, p50 | 2.08, 2.08, 2.11 | 2.98, 3.10, 3.39 |
| MinIO: reads, p99 | 8.3, 8.1, 8.4 | 9.3, 9.6, 11.0 |
| MinIO: writes, p50 | 6.7, 6.5, 7.0 | 18.4, 19.7, 23.0 |
| MinIO: writes, p99 | 16, 16, 17 | 30, 42, 39 |
| CPU seconds of the whole machine | 607, 573, 582 | 697, 709, 718 |
